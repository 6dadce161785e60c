# Running the checks in parallel

## Problem

Modules and test classes ran one after another, on any machine. Ports were probed and released, so two clusters could
choose the same ones, and a probe could occupy the port of another cluster's restarting node.

## Modules and classes

| option | outcome |
| --- | --- |
| Maven's `-T` alone | Rejected. A module's tests start after those of its dependencies, and the longest chain holds most tests. |
| JUnit's parallel classes in one JVM | Rejected. The classes that share a cluster would flood it together. |
| Build everything, then one Maven process per module, each with several test JVMs | Chosen. Below 6 cores `bin/test` stays one serial Maven run. |

One run of `.ci/run` on 32 cores, beside other work that raised the load average to 100, took 384 s and 72 CPU-minutes,
without the final `bin/package`. The build took 120 s; then the simulation took 264 s and the system tests 229 s, side by
side. It has not been timed on an idle machine.

Five system tests failed in that run. In two, a leader change interrupted the definition of a session, which the fixture
now repeats. Two missed a timeout, and one lost a race between a pause and an order. The modules without real clusters
now run at a lower priority.

That was not enough. In a second run, with ten system test classes at once and a load average of 280, four tests missed
timeouts of 1 to 60 s. Linux shares the CPU among sessions first, and each node has its own, so the
priorities act only among the test JVMs. The system tests now get one JVM per 6 cores instead of 3.

At a load average of 260, two tests of `bench` and `chaos` still saw first responses after 2.0 to 2.4 s, with a generator
lag of up to 0.6 s. The generator shared its session with about 40 test JVMs, and `BenchTest` started five clusters at
once. Two clusters confined to two busy cores showed the same violation. These commands now get their own session, and
`BenchTest` runs one cluster at a time. Its test of the controls also required a generator lag of at most 10 ms, which
is a speed target; it now has the same assertion as the test of the other scenarios.

The nodes starved the simulation in turn: it finished 8 of its 30 classes in 5.5 minutes. The system tests therefore run
after the other modules, and the simulation gets one JVM per 4 cores instead of 8.

## Maven's JVM

One quick build of all modules each, on a busy machine:

| options | CPU s | wall s |
| --- | --- | --- |
| Default | 101 | 19 |
| C1 only, serial collector | 36 | 18 |
| C1 only, parallel collector (chosen) | 35 | 16 |

The codecs are generated in every build, so most modules are always recompiled. Skipping that was rejected: classes from a
build without the linters would then count as up to date in a build with them.

## Ports

| option | outcome |
| --- | --- |
| A lock file per block of 500 ports | Rejected. Only 18 blocks lie between 7,000 and the ephemeral range, and builds may not share a temporary directory. |
| Bind the UDP port of the same number | Chosen. It covers exactly the ports in use, in the scope where they collide, and ends with the process. |
