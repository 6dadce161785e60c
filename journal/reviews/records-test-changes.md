# Test changes for the records and the end of cluster versions 2 and 3

Written by a model. The basis of most rows is bug 129: this release serves no cluster version below 4.

| test | before | after | why | commit |
| --- | --- | --- | --- | --- |
| `ChecksumGuardTest`, two upgrades in `ClOrdIdChainScenarioTest`, one retirement in `GatewayMembershipScenarioTest` | Started under version 2 | Start under version 4, with the same checks | No node of version 2 gets a link. | Serve only cluster version 4 and later |
| `CopyHolderScenarioTest`, copies under version 3 | Expected failure | Passes under version 4 | Likewise | The same |
| `ClusterClientTest.resubmitsToAMatcherOfVersion2OnlyOnceItLeads` | | Deleted | Likewise | The same |
| `EntryProposerTest.keepsGatewayBacklogOutOfTheLog…` | 20 entries of 1,000 bytes | 20 entries that take 20,000 bytes of commands | Entries behind a backlog are now always compressed. The next test checks their lengths. | The same |
| `JournalFaultsTest.startsOnAFullDiskWithoutAJournal` | Two scripted leaders both committed into one log. | The first steps down, as in the class's other tests. | With the messages of version 4, the deposed leader committed the registration after its successor's status, which Raft rules out. The checks are the same. | The same |
| `ForceRecoveryTest` in `cli`, and the cases of versions 2 and 3 in `RegulatoryFieldsTest` | | Deleted with their code | No such node gets a link. | Make audit and export exact or fail |
| `LateResponderTest.leadsACancelOfARejectedReplaceToItsOrder` | The gateway rewrites OrigClOrdID. | It sends the refused replaces to the matchers instead. | The scripted matchers reported version 0, so the test ran the rules of version 2. | The same |
| `JournalFaultsTest`, damage at offset 4,200 | Destroys the first cancel | Destroys none; offset 4,300 destroys it | From version 4, the record of the outage precedes that cancel. | The same |
| The expected failures in `TrailAmendmentTest`, `ReportRetentionTest` and `ImportedSessionsTest` | Asked for data that the old versions never stored | Assert the first result of those entries | Bug 129 asks for exit code 1, which `ReleasedDataTest` now checks. | The same |
| `JoinedDayCheckTest`, `PendingStatusCheckTest`, `TrailCheckTest` | | Deleted with their heuristics | `OldRecordCheck` fails every such date. | The same |
| `ReleasedDataTest`, exports | Exit code 0, and rows equal to the release's | Exit code 1 for rows of 0.1.0 and fbf729a. An invented time in force or price must be null. | Bugs 129 and 125 | The same |
| `ReleasedDataTest.checkResend` | No other message precedes the resend. | New reports with 97=Y may. | In the data of 0.3.0 a gateway has crashed with sessions logged on, and 0.3.0 itself sends those reports after the Logon. | The same |

## Restrict the repeats that the test of released data accepts

`ReleasedDataTest.checkResend` skipped every new report with 97=Y. It now accepts one only from the two archives of 11ad1b87, after the Logon reply of a
takeover, and if no resent message has its content. Both archives have a drop copy that never logged on after its gateway's crash, and an extracted journal counts
as a lost disk: "after a gateway lost its disk … can a report repeat".
