package io.holdfast.loadgen.broker;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MifidFields;
import io.holdfast.fix.codec.Tags;

/** Writes and recognizes the numbered sets of regulatory fields: SecondaryClOrdID, OrderCapacity and Parties. */
final class FieldSets {
    /** The message has some of the fields, but not those of one set. */
    private static final byte INCONSISTENT = -1;

    private static final long FIRST_SECONDARY_CL_ORD_ID = 7_000_000_000L;
    private static final long FIRST_PARTY_ID = 529_900_000_000_000_000L;
    private static final String CAPACITIES = "AP";
    private static final char PROPRIETARY_SOURCE = 'D';
    private static final int CLIENT_ROLE = 3;

    private static final int MAX_PARTY_COUNT = 12;
    private static final String FURTHER_PARTY_ID = "P".repeat(74);

    private static final char SHORT_CODE_SOURCE = 'P';
    private static final int INVESTMENT_DECISION_MAKER_ROLE = 122;
    private static final int FIRST_ROLE_QUALIFIER = 22;
    private static final int DIRECT_ELECTRONIC_ACCESS = 5;
    private static final int LIQUIDITY_PROVISION = 2;

    private final boolean isLong;
    private final boolean hasMifidFields;

    /** With {@code hasMifidFields}, which every recipient must accept, the sets have the {@link MifidFields} too. */
    FieldSets(boolean isLong, boolean hasMifidFields) {
        this.isLong = isLong;
        this.hasMifidFields = hasMifidFields;
    }

    void putFields(FixWriter writer, byte number) {
        if (number != 0) {
            writer.putLong(Tags.SECONDARY_CL_ORD_ID, FIRST_SECONDARY_CL_ORD_ID + number);
            writer.putChar(Tags.ORDER_CAPACITY, getCapacity(number));
            if (hasMifidFields) {
                writer.putLong(MifidFields.ORDER_ORIGINATION, DIRECT_ELECTRONIC_ACCESS);
                writer.putLong(MifidFields.NO_ORDER_ATTRIBUTES, 1);
                writer.putLong(MifidFields.ORDER_ATTRIBUTE_TYPE, LIQUIDITY_PROVISION);
                writer.putFlag(MifidFields.ORDER_ATTRIBUTE_VALUE, number % 2 == 0);
            }
            writer.putLong(Tags.NO_PARTY_IDS, countParties(number));
            writer.putLong(Tags.PARTY_ID, FIRST_PARTY_ID + number);
            writer.putChar(Tags.PARTY_ID_SOURCE, getPartyIdSource());
            writer.putLong(Tags.PARTY_ROLE, getPartyRole());
            if (hasMifidFields) {
                writer.putLong(MifidFields.PARTY_ROLE_QUALIFIER, getRoleQualifier(number));
            }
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
                && message.getChar(Tags.PARTY_ID_SOURCE) == getPartyIdSource()
                && message.getLong(Tags.PARTY_ROLE) == getPartyRole()
                && (!hasMifidFields || hasMifidFieldsOfSet(message, (byte) number));
        return isOneSet ? (byte) number : INCONSISTENT;
    }

    private static boolean hasMifidFieldsOfSet(FixMessage message, byte number) {
        return message.getLong(MifidFields.ORDER_ORIGINATION) == DIRECT_ELECTRONIC_ACCESS
                && message.getLong(MifidFields.NO_ORDER_ATTRIBUTES) == 1
                && message.getLong(MifidFields.ORDER_ATTRIBUTE_TYPE) == LIQUIDITY_PROVISION
                && message.getFlag(MifidFields.ORDER_ATTRIBUTE_VALUE) == (number % 2 == 0)
                && message.getLong(MifidFields.PARTY_ROLE_QUALIFIER) == getRoleQualifier(number);
    }

    private char getPartyIdSource() {
        return hasMifidFields ? SHORT_CODE_SOURCE : PROPRIETARY_SOURCE;
    }

    private int getPartyRole() {
        return hasMifidFields ? INVESTMENT_DECISION_MAKER_ROLE : CLIENT_ROLE;
    }

    private static int getRoleQualifier(byte number) {
        return FIRST_ROLE_QUALIFIER + number % 3;
    }

    private int countParties(byte number) {
        return isLong ? 1 + number % MAX_PARTY_COUNT : 1;
    }

    private static char getCapacity(byte number) {
        return CAPACITIES.charAt(number % CAPACITIES.length());
    }
}
