# A notice had 37=NONE for a ClOrdID whose refusal was committed after a move

**Found by** a model that tightened the checkers, in simulation.

**Symptom.** Replace K got 380=4 at a gateway that then died. The session moved, and the gateway returned and committed the
refusal. In a later outage, a cancel with 41=K got a notice for an unknown order, and then cancelled the live one.

**Cause.** A refusal has no report, so the new gateway's cache never learned K.

**Fix.** Each replica tells the session's gateway of such a refusal, and the gateway loads the session's ClOrdIDs again.

**Test.** `ReusedClOrdIdNoticeScenarioTest.describesTheOrderOfARefusalThatWasCommittedAfterAMove`.

**Cost.** The message `LateRefusalApplied`. From cluster version 4.
