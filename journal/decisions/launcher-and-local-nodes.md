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

The command waits for silent nodes until 1.4 s after the JVM's start, so on saturated cores its own start-up decides.
With a dynamic class data archive, which only `local` wrote, two runs on saturated cores took 3.2 and 5.2 s. CPU time
(user and system) from the archive, at a load average of about 40 on 32 cores:

| variant | CPU |
| --- | --- |
| No cache | 1.5-1.6 s |
| Ahead-of-time cache from `TrainingRun` | 0.72-0.79 s |
| The same, and the plain form parsed without picocli | 0.40-0.65 s |

Picocli ships Java 5 class files, which the cache leaves out: 171 of the 232 classes still loaded from jars were its.
A cache fits one collector, so gateways (ZGC) have their own. It cut the time from launch to `ready` from 1,080-1,240 ms
to 770 ms with 21 sessions. A cache for matchers is untried.

## What failed

`/health` first compared `System.nanoTime` with the event loop's time, whose origin differs, and called every node
stalled. Its unit test passed, because it supplied both values; a request to a real node showed the fault.

## Silent loggers

About one start in 500 lost every line of one class. `ClassPreloader` initializes classes on several threads, and it was
the first code to ask SLF4J for a logger. While one thread initializes SLF4J, the others get substitute loggers. SLF4J
connects the substitutes once, at the end, so one that is created just after that discards its events permanently.

| option | outcome |
| --- | --- |
| Preload on one thread | Rejected. It lengthens every start, and other commands start threads before their first log line too. |
| Initialize SLF4J before any command runs | Chosen. No substitute is ever created. |

`NodeLoggingTest` checks for substitutes instead of waiting for the rare silent one. Before the change, 33 of a matcher's
loggers were substitutes.
