# Review of the remaining test changes of 0.4.0

Model-made, by a reviewer who wrote none of the changes, from each commit's diff.

| change | commit | verdict |
| --- | --- | --- |
| `OrderState` takes a good-till-date request without an ExpireDate for a day order | 4a902de0 | Allowed. `MessageEncoder` omits 59 under exactly that condition, so the checker now describes what was sent. It also requires such an order to expire. |
| `ReleasedDataTest` adds three columns to the recorded rows | 085a6d78 | Allowed by issue 40's trade cancels, aggressor and trade date. Each has one fixed value, and every earlier column is still compared. |
| `AnswerChecker` accepts a market order's cancel at the band, an expiry, and market status messages | 14614e7a, dd323101 | Allowed: those benchmarks now have bands and a close. The first needs a market order, and the second a closed day. It would accept the expiry of a GTC order, and it keeps no book, as its comment says. |
| Quarantine seeds allow a learner to stop "without its quarantine", and empty its disk | 47b31b45 | Allowed by the last limit of docs/quarantine.md. **Wider than its reason:** it does not require that the learner was cut off or had a corrected build. No matcher may stop so, and the feeds are still compared. |
| `OrderChecker` excuses rejected held cancels only in a session with a quarantined cancel | 4d8a4f39 | Narrower than before. It still covers that session's other orders, which the manual does not. |
| `SimulatedFeedTest` moves its `TIMEOUT` row into two tests | 05893765 | Stricter: 150 ms instead of 1,100, with the same comparison. The row's bound remains for a single learner. |
| `DefinitionsTest` expects 8 ms | 302b0058 | It follows a changed default that docs/configuration.md states. It is an equality, as before. |
| The benchmarks' targets: a fault's median 20 ms and maximum 50, a transfer 10 ms, `matcher-rate` 800,000/s | c4f4c560, dd323101 | Each is the number in issue 37 or 36. The first two now cover the whole fault, and the onset has new targets of 8 and 15 ms. |
| `Simulation` skips the market's checks after a failure | 085a6d78 | No looser: the seed has failed already. Its report can lack further violations. |
| `PlantedBugTest` mutates `findExceededLimit` | 1212dbd6 | As strict: it is the call that the validator makes, and the same violation must show. |
| `CrashDetectionTest` runs on a learner | d4513026 | Allowed: matchers no longer have the child process that it tests. It still needs the node's answer after the holder's SIGTERM, since an unreachable node has no state. |
| `BackupTest` and `ReleasedDataTest` wait for as many recovering matchers as are configured | c7dee483 | Stricter: `allMatch` also held for those that had answered so far. |
| The checker times a response that arrived behind a gap, which a scheduled reset then discarded | "Time a response that arrived behind a gap…" | Allowed: the 2 s end at the broker's socket. Only the arrival counts, and the request's outcome is checked as before. |
| The checker times a request that crossed a discarded ResendRequest from the repeat | "Time a request that crossed a discarded ResendRequest…" | Allowed: the venue may not process a request above a gap. It needs the connection's first ResendRequest, discarded by the broker, with a range that covers the request. It does not bound the time from the request to that ResendRequest. |
| The checker takes a report that a gap fill has skipped at the position of its repeat | "Check a report that a gap fill has skipped…" | Allowed: an engine drops what it holds below a gap fill's end, and the interface lets reports repeat after a refused Logon. Every report is still checked once, and one without a repeat keeps its position. |
| No change: seed 5077000223 reported `WRONG_PENDING_NOTICE` | | No wrong answer. The cancel named a replace that was already committed as "Unknown order", and the notice agrees with its outcome. The checker stays strict. |
| The checker also drops the messages above a gap when their connection ends | "Drop the checker's messages above a gap…" | Allowed, likewise. A message that is resent under its own number keeps its position. |
| `ReclaimScenarioTest` has a retention of 1 ms instead of 0 | "Reclaim only the reports that their broker has confirmed" | Allowed: the new rule needs a retention above 0, and no assertion changes. With 0, seed 6077000165 still loses unread reports, which the known issues state. |
| `ReportRepairTest` interleaves its flood with retained orders | b8401b21 | The workload of a fault test changed, but only so that the damage reaches a compacted segment. No assertion changes, and more records must survive. |
| `MinorityFaultSchedule` excuses a late response to a request from the first 0.5 s of a restart in the majority | "Blame no later fault for a request…" | Allowed: the guarantees count a restarted matcher as failed, so no majority was healthy. The 2 s still apply. The delay itself is a new known issue, whose cause is inferred. |
| The market's checkers: 103=2 during a declared halt, the reference price after a trade cancel, and a band's cancel of a resting order | 87af60c3 | Allowed by docs/controls.md, and stricter overall: the three excuses that the last review found too wide now need a verified cause. An instrument with a static band may still uncross at any time outside the hours. |
| `MifidFieldsTest` validates with the venue's dictionary alone, and `ScheduledAuctionFeature` waits for the last auction | 87af60c3 | Allowed: the stock dictionaries lack those fields, and the wait only adds reports to the check. |
| The checker lets one abandoned Logon explain one later connection's repeats | 5af93752 | Allowed: the interface lets reports repeat after a refused Logon. It assumes the refusal, which a broker cannot see. 97=Y, the ExecID and the body are still checked. |
| The audit keeps fewer status requests outstanding | 4653562b | Allowed: the same requests and checks. The audit follows the timed load, so no figure gains from it. **It avoids a limit of the product:** with 8,192 requests that read the history outstanding, an otherwise idle venue sheds some. The interface allows 380=4 for a lasting excess of status requests. The known issues named only one firm's limit while orders arrive, and now have this one too. No test covers it. |
| `OrderHistoryScenarioTest` sends an order before every 50 queries | 1a900c6d | It follows the new rule that reads slow a firm only while orders arrive. The bounds stay, and a new test covers the idle venue. |
| That new test measures the queries' duration, instead of keeping thousands outstanding | 587ff528 | Stricter. With the rule removed, it fails with 1.77 s against a limit of 1 s, while the replaced test passes both with and without the rule. |
| The manual exempts a resent replace from the fills' 39=E, after seed 35077000957 | c33f8d20 | **Not allowed by itself.** The interface says nothing of a fill's OrdStatus after a notice, but the manual had promised 39=E without exception. It is now a known issue, and `LateResponderTest` has the expected failure. |
| No change: seed 35077000847 reported `FALSE_BUSINESS_REJECT` | | The checker's error. In the trace, the reject first came at 10.65 s for a replace. An order with the same ClOrdID and MsgSeqNum followed at 11.36 s, and the reject's repeat, with 97=Y, at 12.32 s. That order never executed. |
| No change: seed 40078000878 reported `TRADING_HOURS_IGNORED` | | The checker's error. It looked for the halt at 6.15 s, the time of the drop copy's unrelated status request. The refusal is from 4.85 s, and the owner's copy with the same ExecID passed. |
| `export_refused_order_terms` runs with 59=5 in place of 59=6 | | Allowed: issue 40 adds 59=6. |
