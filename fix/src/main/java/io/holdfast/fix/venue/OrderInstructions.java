package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.TimeInForce;

/** Detects the optional fields that ask for an execution other than that of a plain order. */
final class OrderInstructions {
    /**
     * The separator, and the ExecInst(18) values that a plain order satisfies: not held, work, held, OK to cross, do not
     * increase, do not reduce, and reinstate after a system failure or a halt.
     */
    private static final String NEUTRAL_EXEC_INSTS = " 125BEFHJ";

    private static final char ALL_OR_NONE = 'G';

    private OrderInstructions() {}

    static boolean hasUnsupportedInstruction(FixMessage message, TimeInForce timeInForce, long quantity) {
        boolean isFillOrKill = timeInForce == TimeInForce.FILL_OR_KILL;
        return isQuantityOutside(message, Tags.MIN_QTY, 0, isFillOrKill ? quantity : 1)
                || isQuantityOutside(message, Tags.MAX_FLOOR, quantity, Long.MAX_VALUE)
                || (message.hasField(Tags.STOP_PX) && message.getPrice(Tags.STOP_PX) != 0)
                || message.hasField(Tags.EXPIRE_TIME)
                || message.hasField(Tags.EXPIRE_DATE)
                || hasUnsupportedExecInst(message, isFillOrKill);
    }

    private static boolean isQuantityOutside(FixMessage message, int tag, long minQuantity, long maxQuantity) {
        return message.hasField(tag)
                && (message.getQuantity(tag) < minQuantity || message.getQuantity(tag) > maxQuantity);
    }

    private static boolean hasUnsupportedExecInst(FixMessage message, boolean isFillOrKill) {
        for (int index = 0; index < message.getLength(Tags.EXEC_INST); index++) {
            byte value = message.getBuffer().getByte(message.getOffset(Tags.EXEC_INST) + index);
            if (NEUTRAL_EXEC_INSTS.indexOf(value) < 0 && !(value == ALL_OR_NONE && isFillOrKill)) {
                return true;
            }
        }
        return false;
    }
}
