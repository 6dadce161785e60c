# Symbols of more than 8 characters became unknown

**Found by** three models, which tested matching, the FIX session layer and upgrades.

**Symptom.** Orders in an ISIN got "Unknown Symbol", and its resting orders could not be cancelled. A halt created a second
instrument with that symbol, after which `apply-config` failed. An upgrade replayed acknowledged orders as refusals.

**Cause.** `TextMap.growSlots` did not copy the words after a text's first. All test data had symbols of at most 8 characters.

**Fix.** It copies them. That alone would revive the orders that 0fc5799f refused, so three parts keep old data true:

- `SymbolLoss` makes a lookup miss what that release's table had lost: long symbols up to the last growth. It applies from
  an activation that 0fc5799f wrote, or under cluster version 3 in one of its images, until cluster version 4.
- At that activation, `InstrumentMerger` moves the orders and subscriptions of a duplicated instrument to the latest one,
  the older orders first. It cancels and reports an older order that crosses the later book, is off its tick, or is covered by
  a mass cancel of that symbol. Leaving two books would have broken price-time priority. A model that tested this fix found that the
  merge forgot the price band's last trade, and did not tell a moved subscriber of a halt. It now does both.
- Some first results cannot be known: those that depended on [timing](bug-003-decode-stage-symbols.md), a log that
  0fc5799f has already replayed differently, and its images of cluster version 2. The [checksum](bug-002-contradicted-replay.md)
  then stops the matcher, and the changelog gives the way on.

**Tests.** `LongSymbolTest`, and `ContainerModelTest` for the map. The four scripts of this bug hold.

**Cost.** A cluster of 0fc5799f keeps the defect until version 4 is active. The merge runs in one step, over the books of the
duplicated instruments. One unused field of the region `matching.instruments` holds the lookup mode.
