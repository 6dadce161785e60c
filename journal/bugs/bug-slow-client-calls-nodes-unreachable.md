# A slow operator host took serving nodes for unreachable

Found by a model that tested rollbacks with link TLS under load.

## How it showed

With link TLS and one busy loop on its core, `status` called all six serving nodes unreachable. With seven loops,
`retire-gateway` retired a serving gateway. `replace-matcher` and `force-recovery` used the same probe.

## Cause

The probe's timeout of at most 1 s included the command's own work. With the TLS handshakes in a cold JVM, `status` took
about 1 s of CPU time.

## Fix

A request times out only if the node has also been silent for 0.5 s while the command had nothing to compute for it, and
after the event loop has read its sockets. A handshake that reaches its own timeout while it makes progress is repeated.
The three commands that need a node to be stopped wait 3 s for it.

## Test

`OperatorLinksTest`.

## Cost

On a starved host `status` answers later, by at most 10 s. Those three commands take 2 s longer if a node is paused.
