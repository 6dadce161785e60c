# A move refuses the orders that the broker's gap fill covers (open)

- **Finder:** a model that tested the operator's tools.
- **Symptom:** after a move or rebalance, an order sent after the Logon reply gets 103=8 if the broker answers the ResendRequest
  with one gap fill up to its next number. At 4,000 orders/s, 7 rebalances refused 9 orders.
- **Cause:** the old gateway closes the first Logon to send the broker to its other address. That Logon has used a MsgSeqNum, so
  the order waits behind a gap, and a gap-filled request behind a gap counts as resent.
- **Fix:** none was built, for lack of time to verify it. Three were considered:
  - Count the closed Logon. But a Logon that is closed unanswered must change nothing.
  - Accept that Logon. An engine that returns to its first address would then never move.
  - Execute a queued original that arrived after the Logon reply, although a gap fill covers it. This is the one to try. It changes
    every recovery after a Logon, and must never execute an order late. The present refusal is definitive and true.
- **Test:** `MoveGapScenarioTest`, with one expected failure and a control.
