# The launcher and local nodes

## One source of JVM options

Nodes start in two ways: from a shell or systemd, and from `holdfast local`. Options considered:

| option | drawback |
| --- | --- |
| A list in Java and a copy in the script | Two copies drift, and a benchmark then measures other options than production runs. |
| JVM argument files that both read | The choice by core count and the glibc huge-page variable would still be written twice. |
| `local` starts each node through `bin/holdfast` | One shell start per node. |

We took the third. The script execs the JVM, so the pid file holds the JVM's ID, and `HOLDFAST_CLASSPATH` makes it skip
the build check and run the caller's classes, also under Maven's test runner.

## Builds by checksum

A JVM opens jars lazily and maps them, so a rebuild under a running cluster can crash it. The launcher copies the jars
to a directory named by a checksum of the sources. That also answers "is the build stale?" without timestamps, which a
checkout or a copy changes.

## Identifying a node's process

A pid file alone names whichever process has that ID now. `local` requires the process's arguments to end in the node's
data directory. Two cases needed more: a process shows no arguments while it execs or exits, so the check retries; and in
a container whose first process reaps nothing, a dead node stays a zombie that the JDK calls alive, so `/proc` decides.

## Operator changes and the CSV files

If `sessions rekey` changed only the cluster, the next edit of that row would bring the old password back. So each
command also rewrites its row, and `apply-config` compares content rather than row fingerprints. With fingerprints, a row
edited back to an earlier text would have looked unchanged.

## The 2 s of `status`

The command costs about 0.65 s of CPU with a class data archive, and then waits for silent nodes until 1.4 s after the
JVM's start. With 17 nodes pinned to 2 cores it took 0.9 s, and 1.6 s with a paused matcher. Two runs while other
processes saturated those cores (load average 40 on 32 cores) took 3.2 and 5.2 s. An ahead-of-time cache is untried.

## What failed

`/health` first compared `System.nanoTime` with the event loop's time, whose origin differs, and called every node
stalled. Its unit test passed, because it supplied both values; a request to a real node showed the fault.
