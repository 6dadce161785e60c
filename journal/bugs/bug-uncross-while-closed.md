# An operator's command uncrossed while the venue was closed

**Found by** a review of the trading rules. The checker accepted any auction fill outside the opening hours.

**Symptom.** `instruments phase continuous` at night traded at once, and so did a `--duration` that ran past the close.

**Cause.** Only the end of a halt and volatility auctions respected the hours.

**Fix.** Every end that an operator sets is moved into the present opening hours, or into the next ones. An uncross that is already due goes ahead, or the closing
auction could be postponed by a night. The checker now accepts a fill outside the hours only if an end may have been due at the close.
