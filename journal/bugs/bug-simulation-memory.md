# The simulation's tests ran out of memory

Found by a run of `bin/test`, in which a test JVM of the `simulation` module reached 26 GB and was killed.

**Cause.** The module forks one JVM for each four cores. By default, the heap and the direct buffers of each may both take a quarter
of the machine's memory, and the direct buffers of finished clusters wait for a collection. Little of that is live: every class but
`StorageLimitScenarioTest` passed with a heap of 1,500 MiB and 700 MiB of direct buffers.

**Fix.** A fork has a heap of 2,300 MiB and 900 MiB of direct buffers. `bin/test` starts one for each 7 GiB of memory at most.
The heap of `bin/simulate` is at most 8 GiB.

**Test.** The module's 545 tests passed with these limits in four forks on 8 cores. The largest resident size was 3.2 GiB.
This was not run on a machine with 4 GB.
