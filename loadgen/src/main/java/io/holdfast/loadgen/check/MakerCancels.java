package io.holdfast.loadgen.check;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The cancels of one session, by event index, whose cause only the reports of other sessions can show. A cancel may be in several fields.
 *
 * @param selfTradeIndexes those that self-trade prevention may explain
 * @param bandedPriceTicksByIndex the limit prices of those whose order may have been beyond the price band
 * @param dailyLimitIndexes those that the firm's daily limit may explain
 */
record MakerCancels(BitSet selfTradeIndexes, Map<Integer, Integer> bandedPriceTicksByIndex, BitSet dailyLimitIndexes) {
    MakerCancels() {
        this(new BitSet(), new HashMap<>(), new BitSet());
    }
}
