# Measuring and injecting faults on one machine

## Attributing a wait to a fault

A failover takes tens of milliseconds, and so does the disturbance of a restarting JVM. One maximum over a run would mix
them. So a scenario is a sequence of steps, each marked on the brokers' clock and followed by up to 2 s of settling. A wait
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

## Network faults during a measurement

| option | verdict |
| --- | --- |
| The relays | Rejected. Each order would cross four, with two system calls and a thread wake-up each. |
| Moving the links onto relays for each fault | Rejected. The move closes them. |
| A decorator of the node's connections | Chosen. Between faults it adds a volatile read per socket call; that cost was not measured. |

Nodes poll their fault files every 10 ms, which is as long as a failover. So a file names a start time 30 ms ahead. A capped
node serves its connections in turn, so that heartbeats do not wait behind another link's backlog and reveal the fault.
A shortage of CPU is SIGSTOP and SIGCONT in a 5 ms cycle, because a competing process would take the other nodes' cores too.

## Shortening a failover run

| change | gain |
| --- | --- |
| Windows and settling of 0.5 s | 1.6 s per fault instead of 4 s, including the new window without a fault. |
| Only a kill reserves a long load | The prefaulted record of 20 pauses covers 130 s instead of 420 s. |
| `--idle-restart` | Five kills at 25,000/s on 300,000 resting orders: 206,000 requests to replay and check instead of 1,146,000. Not measured at the venue's size. |

The shorter settling starts the next fault sooner after a restart, so its figures are not strictly comparable with earlier
ones; `--settle-time 1.4` restores the old distance. A gap of 100 ms follows each window without a fault. Without it, the
requests in flight at the fault would count in that window.
