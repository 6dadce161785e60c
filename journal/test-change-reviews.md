# Reviews of changed tests and of proofs

A model that wrote none of these changes read them, and every other removed line of a test or checker since 0fc5799f, except
in the scripted broker, the release recorder and the generator's field formats. It ran nothing for the review.

## Not accepted

| change | why |
| --- | --- |
| [A just-formatted disk](bug-022-one-old-disk.md) cannot be fixed | The two histories are indistinguishable, but only if a new cluster starts with a bare majority, which the interface does not require. It is a trade-off against availability, and acdc40e3 has since fixed the bug. |
| [Refusals at the storage limit](bug-033-refusals-fill-the-disks.md) | Right for the ClOrdIDs of refused replaces. It does not cover 380=0 for a valid cancel after 2,000 invalid ones: one cancel per live order is bounded, and "a cancel is never given up on". 55af50b8 followed, and was not reviewed. |
| `version4AgreesWithReferenceModel` | Less strict: under the version that runs, requests with only an OrderID and the gateways' refusals are not compared with the model. |
| [Cancel-on-disconnect after an outage](bug-108-gateway-lost-in-an-outage.md) cannot be earlier | Holding requests for 0.5 s would do it, so this is a trade-off too. |
| A wrong notice for a duplicate, and none for an order that is still loading | Their entries name designs that were not built. The proofs hold only for a missed close and for evicted orders. |

## Accepted

| change | why |
| --- | --- |
| [Gap-filled answers](bug-107-unstored-answers-gap-filled.md) and the [fair share](bug-106-slowly-read-session-is-late.md) | Right for unbounded input. The thresholds are a policy: neither proof shows that they must be this low. |
| A restored gateway image | Right, since an intact disk must give exact numbers. |
| An interrupted Logon | Right: a commit and a socket write cannot be atomic. |
| Failed Logons after a scheduled reset | Right with one more premise: the gateway may have seen Logons 1 and 2, but an unanswered Logon "changes nothing". |
| `FloodScenarioTest`, `SessionAdmissionTest` | They held the rule of 100 refusals a second, which broke the 2 s. An upper bound and the other firms' latency stay. |
| `SessionAudit`, `AttributesTest`, `RegulatoryFieldsTest`, `AuditRecordTest`, `ReleasedDataTest` | Stricter. |
| `RecordsTest` | Every row is still compared, and the new exit code is asserted with its text. |
| `OperatorTest`, `StorageBudgetTest`, `ArchiveTest`, `RequestCostTest`, `RunningClusterTest`, `ReclaimScenarioTest` | As strict. |
| `ChecksumGuardTest` | Both cases assert the same, now on a cluster. |
| `MessageRecorder.findRejectedRequest` | It links a repeated BusinessMessageReject across a reset, which the interface allows, and drops no check. |
| `CancelChecker.coversOrder` | An overtaken mass cancel spares an order with a later accepted replace, as the interface says of a cancel. |
| A held cancel on a lost disk, and one behind an unreachable request | Right: nothing records the first, and two promises conflict for the second. |
| 100,000 orders in `StorageLimitScenarioTest`, and smaller reserves in gateway fixtures | Set-up only, by their authors' descriptions. |
| 380=0 for a transmitted subscription | Allowed: "a request that a matcher may have seen cannot truthfully be refused". |
| `confirm-disks` before a first start with a bare majority | By its author's description, the assertions stay. The interface starts every node. |
| A reproduction that waits for cluster version 3 or later | Set-up only: an upgrade now activates 4 directly. |
