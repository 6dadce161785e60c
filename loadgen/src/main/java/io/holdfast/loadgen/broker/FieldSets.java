package io.holdfast.loadgen.broker;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Tags;

/** Writes and recognizes the numbered sets of regulatory fields: SecondaryClOrdID, OrderCapacity and Parties. */
final class FieldSets {
    /** The message has some of the fields, but not those of one set. */
    private static final byte INCONSISTENT = -1;

    private static final long FIRST_SECONDARY_CL_ORD_ID = 7_000_000_000L;
    private static final long FIRST_PARTY_ID = 529_900_000_000_000_000L;
    private static final String CAPACITIES = "AP";
    private static final char PROPRIETARY_SOURCE = 'D';
    private static final char CLIENT_ROLE = '3';

    private static final int MAX_PARTY_COUNT = 12;
    private static final String FURTHER_PARTY_ID = "P".repeat(74);

    private final boolean isLong;

    FieldSets(boolean isLong) {
        this.isLong = isLong;
    }

    void putFields(FixWriter writer, byte number) {
        if (number != 0) {
            writer.putLong(Tags.SECONDARY_CL_ORD_ID, FIRST_SECONDARY_CL_ORD_ID + number);
            writer.putChar(Tags.ORDER_CAPACITY, getCapacity(number));
            writer.putLong(Tags.NO_PARTY_IDS, countParties(number));
            writer.putLong(Tags.PARTY_ID, FIRST_PARTY_ID + number);
            writer.putChar(Tags.PARTY_ID_SOURCE, PROPRIETARY_SOURCE);
            writer.putChar(Tags.PARTY_ROLE, CLIENT_ROLE);
            for (int index = 1; index < countParties(number); index++) {
                writer.putText(Tags.PARTY_ID, FURTHER_PARTY_ID);
            }
        }
    }

    byte parseNumber(FixMessage message) {
        if (!message.hasField(Tags.PARTY_ID)) {
            return message.hasField(Tags.SECONDARY_CL_ORD_ID) || message.hasField(Tags.ORDER_CAPACITY)
                    ? INCONSISTENT
                    : 0;
        }
        long number = message.getLong(Tags.PARTY_ID) - FIRST_PARTY_ID;
        boolean isOneSet = number > 0
                && number <= Byte.MAX_VALUE
                && message.getLong(Tags.SECONDARY_CL_ORD_ID) == FIRST_SECONDARY_CL_ORD_ID + number
                && message.getChar(Tags.ORDER_CAPACITY) == getCapacity((byte) number)
                && message.getLong(Tags.NO_PARTY_IDS) == countParties((byte) number)
                && message.getChar(Tags.PARTY_ID_SOURCE) == PROPRIETARY_SOURCE
                && message.getChar(Tags.PARTY_ROLE) == CLIENT_ROLE;
        return isOneSet ? (byte) number : INCONSISTENT;
    }

    private int countParties(byte number) {
        return isLong ? 1 + number % MAX_PARTY_COUNT : 1;
    }

    private static char getCapacity(byte number) {
        return CAPACITIES.charAt(number % CAPACITIES.length());
    }
}
