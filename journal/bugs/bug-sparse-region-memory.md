# A sparse state region took memory that no budget counted

**Found by** a model that read the changes of the last release.

**Symptom.** One write at a high address touched every huge page below it. It was shown in a unit test, not on a cluster.

**Cause.** `Reservation.touchAhead` assumed that a region is filled from its start.

**Fix.** It touches only the written page and those just ahead of it.

**Tests.** `ReservationTest`.

**Cost.** None. A scattered write still takes up to 6 MiB where the budget counts 256 KiB.
