# Test changes for the records and the end of cluster versions 2 and 3

Written by a model. The basis of the first six rows is bug 129: this release serves no cluster version below 4.

| test | before | after | why | commit |
| --- | --- | --- | --- | --- |
| `ChecksumGuardTest`, two upgrades in `ClOrdIdChainScenarioTest`, one retirement in `GatewayMembershipScenarioTest` | Started under version 2 | Start under version 4, with the same checks | No node of version 2 gets a link. | Serve only cluster version 4 and later |
| `CopyHolderScenarioTest`, copies under version 3 | Expected failure | Passes under version 4 | Likewise | The same |
| `ClusterClientTest.resubmitsToAMatcherOfVersion2OnlyOnceItLeads` | | Deleted | Likewise | The same |
| `EntryProposerTest.keepsGatewayBacklogOutOfTheLog…` | 20 entries of 1,000 bytes | 20 entries that take 20,000 bytes of commands | Entries behind a backlog are now always compressed. The next test checks their lengths. | The same |
| `JournalFaultsTest.startsOnAFullDiskWithoutAJournal` | Two scripted leaders both committed into one log. | The first steps down, as in the class's other tests. | With the messages of version 4, the deposed leader committed the registration after its successor's status, which Raft rules out. The checks are the same. | The same |
