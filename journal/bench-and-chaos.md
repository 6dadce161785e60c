# Measuring and injecting faults on one machine

## Attributing a wait to a fault

A failover takes tens of milliseconds, and so does the disturbance of a restarting JVM. One maximum over a run would mix
them. So a scenario is a sequence of steps, each marked on the brokers' clock and followed by 2 s of settling. A wait
belongs to every step during which its request was due or in flight. The old leader's return is a step of its own.

Signals go through `kill(2)` by a native call. The JDK cannot send STOP, and starting a shell between the mark and the
signal would put the mark early and miscount the requests in flight. Status is polled over operator links that stay open.

## One cluster per scenario, or a shared one

A fresh cluster is the default, because the first failover of a cold JVM is a target of its own, and because memory and
catch-up time depend on all earlier traffic. `--share-cluster` trades that for time. The rate search always starts anew:
its trials would otherwise add up to tens of gigabytes, and an overloaded trial would leave its backlog to the next.

## Timing single operations

The load generator is open loop and cannot wait for one answer. A small blocking session beside it times a logon, a
resend or a mass cancel. It has its own firm and symbol, defined through the log, so the checker's record stays complete.
Its first TLS logons took 33 ms, a figure that included loading the key store; the context is now created once.

## Partitions without privileges

| option | verdict |
| --- | --- |
| Packet filters or network namespaces | Need root. |
| One relay per matcher, named in `cluster.toml` | It would have to parse the handshake to learn who dials. |
| One relay per link, set with the operator's change of address | Chosen. It needs no knowledge of the protocol and no hook in the product. |

A blocked relay holds bytes, as TCP does. On healing it delivers them late or drops the connection. Moving a restarted
node's links onto their relays closes them for a moment, which can cause an election of its own.

## Keeping chaos within the guarantees

Faults drawn independently would soon lose a majority's disks, where no promise holds. So faults come in episodes that
end with every node caught up, and each episode loses at most a minority of disks. Tearing a synced write counts as a
lost disk. A corrupt report segment can stay unnoticed for many episodes, so only one matcher gets those.
