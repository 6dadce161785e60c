# A restricted firm's status requests got 380=4 from a healthy cluster

Found by a model that tested access, budgets and fairness.

**How it showed.** Beyond the reserve, 2,043 of 3,500 status requests that alternated with cancels were refused.

**Cause.** Unstored answers wait in the output queue for their records. At 128 KiB the gateway paused the session's reports,
and so lost the later unstored answers.

**Fix.** A session that awaits such an answer pauses only at 8 MiB. An unstored answer must also have its request's receive
time: one that a new leader repeated after a reset removed other requests with lower numbers from the queue.

A leader change or a full link lost such answers too. Every replica now keeps those of the last 1.2 s, up to 8 MiB, in
`UnstoredAnswers`, and a subscription gets them between its reports.

**Test.** `StorageLimitScenarioTest.losesNoUnstoredAnswerWithItsLeader`,
`StorageLimitScenarioTest.answersEveryUnstoredStatusRequestBetweenCancels` and
`FloodTranscriptTest.ignoresAnUnstoredAnswerToAnotherRequestWithTheSameMsgSeqNum`.

**Cost.** Such a session can take more of the gateway's buffer budget, and a matcher up to 8 MiB of answers on its heap.
