# Bug 196: `history commands` lost a long halt's reason, and reopened a delisted instrument

Found by a model that tested the running of the market.

**Symptom:** A halt of 300 symbols had no reason and lacked 57 of them. `phase continuous --all` listed a delisted instrument as reopened.

**Cause:** Each value was cut at 2,000 characters, while a command has up to 4,096 bytes. `--all` included delisted instruments.

**Fix:** The limit is 6,000 characters. From cluster version 6, `--all` skips delisted instruments.

**Test:** `HistoryTest.keepsTheWholeTextOfTheLongestCommand` and `DelistingTest`.
