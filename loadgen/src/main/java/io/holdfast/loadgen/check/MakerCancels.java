package io.holdfast.loadgen.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The cancels of one session, by event index, whose cause only the reports of other sessions can show. A cancel may be in both fields.
 *
 * @param selfTradeIndexes those that self-trade prevention may explain
 * @param bandedPriceTicksByIndex the limit prices of those whose order may have been beyond the price band
 */
record MakerCancels(BitSet selfTradeIndexes, Map<Integer, Integer> bandedPriceTicksByIndex) {
    MakerCancels() {
        this(new BitSet(), new HashMap<>());
    }
}
