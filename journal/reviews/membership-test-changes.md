# Changed tests: membership

| test | before | after | allowed by | commit |
| --- | --- | --- | --- | --- |
| `StoppedClusterTest.refusesMatcherHostThatDuplicatesAnAddress` | Its set-up ran `replace-matcher` on a stopped cluster, with exit code 0. | That exits with 3, and the set-up edits the file. The check is unchanged. | The interface: `replace-matcher` "needs a leader". | Fence a replaced matcher's process and disk |
