# Credentials and roles

## Problem

One secret authenticated every link. A gateway faces the brokers, and its copy let it act as a matcher or an operator.
Replacing the secret stopped the cluster, and no command said who had sent it.

## Options

These were compared by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| TLS client certificates with names | It makes TLS mandatory on the order path, and the JDK has no public API that writes a certificate. |
| A symmetric key for each pair, derived from a master key | A new gateway or operator means a new secret file on every host. |
| Ed25519 signatures in the handshake | Each handshake costs a signature and a verification on a gateway's only event loop, or needs a worker, and anybody who can connect can cause that work. |
| X25519 between static keys, then the existing HMAC challenge | Chosen. |

A process derives the key of each pair when it reads the files, on the starting thread or the reloading one. A handshake
costs two HMACs as before, and no further round trip: the public keys travel right behind the hellos.

Static agreement lets the holder of a key pose as anybody *to the owner of that key*. Whoever has a gateway's key is on that
gateway's host already, so this gains nothing.

## Decisions

- **The list is a file, not log state.** Links must open before there is a log, and a key must be revocable without a leader.
  The price is a copy to each host, which `credentials check` verifies.
- **Two equal polls before a reload.** A file that is half copied is valid CSV, and would revoke the missing rows.
- **Proofs include the TLS exporter value.** Every host has `link.p12`, so a gateway's host could otherwise terminate an
  operator's TLS connection, relay the handshake and keep the link.
- **Read-only requests are a list.** A command that is added later needs the operator role unless somebody says otherwise.
- **History is in local files.** Replicated state would survive the replacement of every disk, but cannot record a forced
  recovery, a drain or an outage, which happen without a leader. One mechanism serves all, and each matcher records each
  committed command.

## Cloned matchers

Refusing a second process while the first one's link is open would delay every restart after a power loss by the link's
timeout. Instead a peer accepts it as before, and acts on proof: the earlier process completes a handshake that began after the
later one was seen. The later one is then told to stop. Matcher 0 dials nobody, so until its first link to a peer it
announces itself with one handshake a second.

The first version sent that verdict as one byte. Seed 10 flipped a bit of "accept" into "duplicate", and stopped a healthy
matcher. The byte is now sent eight times.
