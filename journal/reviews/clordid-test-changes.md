# Changed tests of ClOrdIDs, held cancels and pending notices

A model made these changes and wrote this list.

| test | before | after | allowed by | commit |
| --- | --- | --- | --- | --- |
| `OutageImageScenarioTest.appliesALateCopyWhoseNoticeTheImageLacks` | Passed. | An expected failure with the same assertion. | Issue 33 restores the test of bug 118, which gives the matchers the same input and requires the opposite. Block images of a gateway's disk stay a documented limit. | Drop late copies after the replay of an intact journal |
