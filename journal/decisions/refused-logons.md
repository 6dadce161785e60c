# What a refused Logon gets

**Problem.** QuickFIX C++ raises its expected MsgSeqNum for every Logout, whatever that Logout's number. If it lacks a report when a Logon
is refused, it never asks for that report. Release 0.3.0 had a rule for each state of the session, with four tables, a Heartbeat on the live
connection and a record of the broker's SendingTimes. It still lost fills ([bug 115](../bugs/bug-115-logout-skips-report.md)).

| option | result |
| --- | --- |
| The Logout takes no number | No effect: the engine counts it anyway. |
| A Logout only if the broker has confirmed everything | Safe. But a too low Logon after a clean Logout must get both numbers, and a broker can send its Logout without reading the last reports. A standby at the backup of a dead gateway would not learn the expected number either. |
| Always a Logout, and repeat the unconfirmed messages | Safe. Beside a live connection it needs the owner to give up a number, or a skip of the reserved range, and a misconfigured standby causes repeats for ever. |
| **No Logout beside a live connection; otherwise a Logout, and repeat** | Chosen. Two rules, and a refusal changes two cells and no numbering. |

The first three were judged by reasoning and against the reproduction scripts, and not built.

**What is in doubt.** "Delivered" means written, which says nothing of a failed connection. The confirmation that scheduled resets already
used now runs for every session, and each sequence record carries it, in 16 more bytes. Making it the only meaning of "delivered" would save
a table, but every 141=Y would then repeat three HeartBtInts of reports.

**A Logout or Reject within a connection** cannot use repeats, which the interface allows only after a refused Logon. It waits until the
broker has shown whether it has a gap. A timeout proves nothing, and simply omitting the Logout would take it from every idle broker in a
drain, so a TestRequest asks.

**Cost.** After a refused Logon, any engine gets up to four HeartBtInts of reports again, flagged. Confirmation by time assumes an engine that
disconnects when it has read nothing for three HeartBtInts; one that is further behind than that and still sending can skip a message.

**The old rules** stay in `LegacyLogonRules` and `LegacyRefusals`. `LegacyLogonTest` compares 20,000 random steps with the checksum that
release 0.3.0 gives for them. While version 4 is active, a new gateway records no series and no SendingTimes, which can only cause more flagged
repeats or a refusal.
