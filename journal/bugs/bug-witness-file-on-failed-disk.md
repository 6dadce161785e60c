# A stall of 0.5 s stopped a gateway that served with a failed disk

Found by a model that checked its record of requests against the promises.

**How it showed.** A gateway traded on while its writes failed. After a pause of 1 s, of the matchers or of itself, it exited. With a hung disk it
stayed without a leader instead.

**Cause.** It created its witness file after 500 ms without a commit, and must delete that file before it accepts the next one.

**Fix.** It creates none while its journal is bypassed, and its own pause does not count as an outage. It repeats a failed deletion for 5 s
before it stops. Serving without the deletion was rejected: after a crash, the old file would vouch for a log that lacks acknowledged orders.
So a disk that fails for good during an outage, or hangs from less than 5 s before one, still ends that gateway's service.

Writing the file only at a clean stop was tried. The gateway then resumed on its failed disk, but a bare majority no longer resumed after a
gateway's restart in an outage (`OldDiskScenarioTest.resumesWithBareMajorityAfterGatewayRestartsDuringOutage`). That stops the whole venue
instead of one gateway, so it was undone. A revocation in the log does not help, because the file matters exactly when the log may be old.
Letting another gateway witness each commit first was not built.

**Test.** `WitnessFileTest`.

**Cost.** A gateway with a full disk that crashes during an outage is no witness afterwards.
