# `sessions set-sequence` dropped rejects that were never written

Found by a model that tested stock FIX engines.

**How it showed.** A slow reader was disconnected in an outage with 19,000 BusinessMessageRejects numbered and 760 read. After
`set-sequence --inbound 1 --outbound 1`, the others never came, although 141=Y repeats them.

**Cause.** The command moved only the undelivered reports into the new numbering.

**Fix.** It numbers the undelivered pending notices and rejects, and the reports among them, from the operator's number on, with 97=Y. The next reply follows
them, and the broker asks for the gap. Putting them behind the reply, as a reset does, would need a second kind of deferred reset.

On real processes 17,093 messages then followed the Logon, where none had. About 1,200 rejects that the gateway had written to the socket, and the broker had
not read, stayed lost: the command gives up written messages, as 141=Y does.

**Test.** `SequenceRepairScenarioTest.numbersUnwrittenRejectsAndNoticesFromTheOperatorsNumber`.

**Cost.** With such messages the reply is above the operator's number, and the command prints that higher number. From cluster version 4.
