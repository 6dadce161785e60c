# Design review

The code was checked for size, repetition, dead code and names, the docs against the code, and each changed test against
its earlier form. Searches covered the whole tree; only the largest classes and the Logon path were read line by line.

## Bugs

| finding | fix |
| --- | --- |
| A leader whose state machine applied nothing kept leading for 1 s instead of 200 ms, because the limit had been raised for saturated leaders. | `HandoverPolicy` times a stall and a lag apart. Only a leader that advances gets 1 s. |
| A stale Logon with 141=Y reset a session that had since logged on elsewhere and closed. | It is refused in every state, by the highest accepted SendingTime; see [sequence-numbers.md](../decisions/sequence-numbers.md). Its three test cases fail without the rule. |

## Changed tests

| test | as strict as before? |
| --- | --- |
| `ElectionTest.yieldsWhenStateMachineIsStuck` | Yes. It is unchanged and passes again. A new test holds the longer limit. |
| `TradingDayTest.closesDayOnSchedule`, with the close 15 s after the restart instead of 4 s | Yes. The margin is set-up: the schedule must be committed before its close. The assertion and its 60 s timeout are the same. `LeaderTasksTest` holds the exact time of the close. |
| The simulation's HeartBtInt, at most 5 s instead of 30 s | No. A short heartbeat could hide a session that hangs until a timeout. The simulator now retransmits, one seed in five uses 30 s, and 1,200 seeds pass; see [simulation.md](../decisions/simulation.md). |

## Fixed

| area | change |
| --- | --- |
| Size | Output pacing moved from `ActiveSession` to `SessionOutput`. `ResultFormatter.formatText` and `FaultSchedule.injectFault` are split. |
| Repetition | One `FreePorts` and one `MalformedMessageException`. `Messages.putItem` and `splitItems` replace nine copies of the item framing. The root pom manages the modules' versions. |
| Dead code | Four methods, unused FIX constants, `SessionState.wasReset` with its state column, and three pom entries. |
| Names | About 30 methods named by one verb or a metaphor, such as `tick`, `seal`, `accuse` and `hasRoom`. |
| Docs | One table of all format versions, in `docs/architecture.md`. |

Every source package has a `package-info.java`, and no test without an assertion was found.

## Left

| finding | why |
| --- | --- |
| Two `DisconnectReason`, `InboundSequence` and `OrderState` classes | One is the venue's view and one the broker's. The checker must not share logic with what it checks. |
| `ByteQueue` and the link's `SendQueue` | One keeps its bytes contiguous for decoding, the other is a ring. Both are on the order path. |
| Item loops in the engine and the gateway | They are resumable or validate as they go, and must not allocate. |
| `TestMessages` in `engine` and `matcher`; two `CommandRun` records in `system-tests` | Sharing the first needs another test jar. The second differ in their timeouts, and could still be merged. |
| `ReferenceModel` (430 lines) | It is one state machine, meant to be read from top to bottom. |
| Single-verb methods such as `close`, `read`, `flush` and `submit` | They follow the JDK and Agrona, and the receiver is the noun. |
| A stale reset with the same SendingTime as the later Logon is accepted | A broker with timestamps in whole seconds may reset twice within one. |

## Changes after 0.1.0

The changes to the platform, consensus, engine, matcher, gateway and CLI were read line by line. Those to the load
generator and the scripts were not. The threads of `BackgroundWriter`, `FileReclaimer` and the TLS buffer pool were checked
by reading only, because the simulator runs none of them concurrently.

| finding | action |
| --- | --- |
| `FileReclaimer` followed a symbolic link, and truncated its target outside the data directory. | Only regular files shrink. `DiskTest` fails without the fix. |
| Both users of `FetchScheduler` passed a pause of 0. | The parameter is removed. |
| After a Logon with more than 128 KiB of missed reports, a notice had CumQty=10 before the report of that fill. | Left: it is a limit in `docs/guarantees.md`. Withholding the notice would break the 2 s instead. |
| If the socket refuses bytes once while held messages are released, the pause counts as the broker's backlog, and the committed requests behind it get no notice. | Left: their reports follow when the broker has read. It showed with the simulator's short writes, and not with 1 MiB socket buffers. |
| The simulator's fault injection is now in the product's jar, where only tests call it. | Left: the warm-up needs the simulator, and the faults share its state. |

### Compatibility with 0.1.0

A temporary harness loaded the classes of 0.1.0 beside the current ones in one simulator: 3 matchers, 2 gateways and 8
sessions at 1,000 requests/s. Each node was killed and restarted on its own disk with the other release, in random order,
twice up and twice down. In the last two rounds about half of the matchers also lost their disks. Six seeds made 120
restarts and 26 snapshot downloads, with no violation and no logged error, which includes a checksum mismatch. Real
sockets, TLS and direct I/O were not part of it.

### Regression tests

| test | without its fix |
| --- | --- |
| `LateReportScenarioTest.sendsNoticeForCommittedMassCancel` | No response in 2 s. |
| `LateReportScenarioTest.sendsNoticesWhileReportsArePausedBehindHeldNotice` | 1 notice instead of 307. |
| `LateReportScenarioTest.loadsOpenOrdersFromMatcherOfFirstRelease` | No Logon reply: the gateway takes the orders' bytes for a report index. |
| `ReportDeliveryTest.subscriptionsThatWaitForAReaderAreAllServedAndDelayNoOther` | A report from memory waits behind 99 subscriptions that wait for the disk. The defect was wasted time, not a lost report. |

## Third review: changes after 55b10a0

Those commits and `holdfast bench` were read line by line. The rest was searched: for repeated runs of four or more
lines, for methods and fields that no class file refers to, for long methods, and for tests without an assertion.

| area | change |
| --- | --- |
| Warm-up | The simulator mutes only its nodes, so one thread runs and logs the warm-up. `EngineConfig` says whether an engine warms up. Both warm-ups use `WarmUpRequestGenerator`; the engine's start took 541 ms against 546 (medians of five, alternating). |
| Repetition | `CallbackTask` replaces three copies of it. One `CommandRun`. A leader change walks the requests in flight once. Simulated sessions are built in one place. |
| Size | The hold of a Logon reply, which was spread over four classes, is `LogonReplyGate`. |
| Dead code | `FixMessage.getBeginString`, `RaftConfig.withSizes` and one `RaftConfig` constructor. |
| Tests | The journal's power-loss test asserts that some entry is unreleased. `OutboundStreamTest` holds which requests a scheduled reset abandons. The matching property test compares orders with an unreported bulk cancel in full. |
| Checker | It did not time a request whose connection closed before its response. It now times it until the last message on that connection, which proves that the gateway still ran. 6,000 seeds pass. |
| Bug | A Logon reply could wait 5 s, while the load generator's broker gives up after 3 s. The reply now waits 2.5 s at most. |

| left | why |
| --- | --- |
| The checker cannot time a request after which the gateway sends nothing at all. | A broker cannot tell that from a power loss, whose close it sees only when the host is back. |
| About 25 members of product classes that only tests call, most of them the simulator's | They need the private state of their class, or are presets beside the production ones. |
| `HopTimes` and `ResourceUsage.Meter` both subtract two readings per node. | One reads a number and the other a whole scrape. The shared part is three lines. |

The commits from 93a3d81 to 97a3d85 were read as diffs, and no wrong answer was found. The gateway's warm-up runs beside
the real gateway, and they share no mutable static field.
