package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.Tags;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Finds a field that would change what, when, how much or at what price an order trades, or which orders a request
 * covers. A standard body field is refused unless it is listed here, so that a forgotten one cannot trade wrongly.
 */
final class OrderInstructions {
    /** {@link RequestTranslator} reads these. */
    private static final int[] HONOURED_TAGS = {1, 11, 15, 22, 37, 38, 40, 41, 44, 48, 54, 55, 59, 207, 530, 584, 585};

    /** Free text, the broker's own references, and times in the past. */
    private static final int[] REFERENCE_TAGS = {21, 58, 60, 66, 140, 229, 354, 355, 376, 526, 583, 586};

    /** Who is behind the order, and other facts for regulators. */
    private static final int[] PARTY_TAGS = {
        47, 76, 109, 204, 377, 447, 448, 452, 453, 480, 481, 523, 528, 529, 581, 582, 660, 768, 769, 770, 771, 802, 803,
        1028, 1029, 1030, 1031, 1032, 1033, 1034, 1035, 1091, 1724, 2376, 2593, 2594, 2595
    };

    /** Commission, allocation and booking, all of which follow the trade. */
    private static final int[] POST_TRADE_TAGS = {
        12, 13, 70, 77, 78, 79, 80, 81, 203, 427, 439, 440, 467, 479, 494, 497, 513, 524, 525, 538, 539, 544, 545, 589,
        590, 591, 635, 661, 736, 775, 804, 805
    };

    /** Other names and descriptions of the instrument, and of this venue. */
    private static final int[] DESCRIPTION_TAGS = {100, 106, 107, 348, 349, 350, 351, 454, 455, 456, 470, 471, 472, 1133
    };

    /** The counts of the groups whose members are refused. An empty group asks for nothing. */
    private static final int[] GROUP_COUNT_TAGS = {232, 386, 457, 711, 864, 887, 957, 1018, 1058, 1461, 1483};

    private static final BitSet RESTRICTED_TAGS = createRestrictedTags();

    /**
     * The separator, and the ExecInst(18) values that a plain order satisfies: not held, work, held, OK to cross, do not
     * increase, do not reduce, and reinstate after a halt.
     */
    private static final String NEUTRAL_EXEC_INSTS = " 125BEFJ";

    private static final char ALL_OR_NONE = 'G';
    private static final char SETTL_TYPE_REGULAR = '0';
    private static final int PRICE_TYPE_PER_UNIT = 2;
    private static final int QTY_TYPE_UNITS = 0;
    private static final int PRODUCT_EQUITY = 5;
    private static final byte[] COMMON_STOCK = "CS".getBytes(StandardCharsets.ISO_8859_1);

    private OrderInstructions() {}

    /** Returns the first field that the venue can neither honour nor ignore, or {@link Tags#NONE}. */
    static int findUnsupportedTag(FixMessage message, boolean isFillOrKill, OrderTerms terms) {
        for (int field = FixMessage.FIRST_FIELD_INDEX; field < message.getFieldLimit(); field++) {
            int tag = message.getTagAt(field);
            if (RESTRICTED_TAGS.get(tag)
                    && !terms.hasTerm(tag)
                    && !hasNeutralValue(message, tag, isFillOrKill, terms)) {
                return tag;
            }
        }
        return Tags.NONE;
    }

    /** Tells whether the field asks only for what the order does without it. */
    private static boolean hasNeutralValue(FixMessage message, int tag, boolean isFillOrKill, OrderTerms terms) {
        long quantity = message.getQuantity(Tags.ORDER_QTY);
        return switch (tag) {
            case Tags.EXEC_INST -> hasNeutralExecInst(message, isFillOrKill, terms);
            case Tags.MIN_QTY ->
                message.getQuantity(tag) >= 0 && message.getQuantity(tag) <= (isFillOrKill ? quantity : 1);
            case Tags.MAX_FLOOR, Tags.MAX_SHOW, Tags.DISPLAY_QTY -> message.getQuantity(tag) >= quantity;
            case Tags.STOP_PX -> message.getPrice(tag) == 0;
            case Tags.LOCATE_REQD, Tags.FOREX_REQ -> !message.getFlag(tag);
            case Tags.SETTL_TYPE -> message.getChar(tag) == SETTL_TYPE_REGULAR;
            case Tags.PRICE_TYPE -> message.getLong(tag) == PRICE_TYPE_PER_UNIT;
            case Tags.QTY_TYPE -> message.getLong(tag) == QTY_TYPE_UNITS;
            case Tags.PRODUCT -> message.getLong(tag) == PRODUCT_EQUITY;
            case Tags.SECURITY_TYPE -> message.hasValue(tag, COMMON_STOCK);
            default -> false;
        };
    }

    private static boolean hasNeutralExecInst(FixMessage message, boolean isFillOrKill, OrderTerms terms) {
        for (int index = 0; index < message.getLength(Tags.EXEC_INST); index++) {
            byte value = message.getBuffer().getByte(message.getOffset(Tags.EXEC_INST) + index);
            if (NEUTRAL_EXEC_INSTS.indexOf(value) < 0
                    && !(value == ALL_OR_NONE && isFillOrKill)
                    && !terms.isHonouredExecInst(value)) {
                return false;
            }
        }
        return true;
    }

    private static BitSet createRestrictedTags() {
        BitSet tags = FixValidator.createStandardBodyTags();
        Stream.of(HONOURED_TAGS, REFERENCE_TAGS, PARTY_TAGS, POST_TRADE_TAGS, DESCRIPTION_TAGS, GROUP_COUNT_TAGS)
                .flatMapToInt(Arrays::stream)
                .forEach(tags::clear);
        return tags;
    }
}
