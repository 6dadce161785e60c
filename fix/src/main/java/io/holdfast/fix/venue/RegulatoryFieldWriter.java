package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MifidFields;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.RegulatoryTags;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the regulatory fields of a stored message. A drop copy may speak another version than the order's session, so a
 * field or value that the recipient's version lacks is translated if it has a counterpart, and else omitted.
 */
public final class RegulatoryFieldWriter {
    // Values of PartyRole(452), for which FIX 4.2 has ExecBroker(76) and ClientID(109).
    private static final char EXECUTING_FIRM = '1';
    private static final char CLIENT = '3';

    /** The values that mean the same in Rule80A(47) and OrderCapacity(528). */
    private static final String COMMON_CAPACITIES = "AIPW";

    private final StoredAttributes members = new StoredAttributes();
    private final StoredText partyId = new StoredText();
    private final byte[] scratch = new byte[Messages.MAX_ATTRIBUTES_LENGTH];
    private final StoredAttributes attributes;
    private boolean writesMifidFields;

    RegulatoryFieldWriter(StoredAttributes attributes) {
        this.attributes = attributes;
    }

    void setWritesMifidFields(boolean writesMifidFields) {
        this.writesMifidFields = writesMifidFields;
    }

    /** A standard field must follow, because an engine would take a user-defined one for a member of Parties. */
    void writeExecutionReportFields(FixWriter writer, FixVersion version) {
        if (attributes.isEmpty()) {
            return;
        }
        for (attributes.rewindCursor(); attributes.moveToNextEntry(); ) {
            if (RegulatoryTags.isReportField(attributes.getTag(), version) || TermTags.isTermTag(attributes.getTag())) {
                writeEntry(writer, attributes, version);
            }
        }
        if (version == FixVersion.FIX_4_2) {
            translateCapacity(writer, Tags.ORDER_CAPACITY, Tags.RULE_80A);
            translateParty(writer, EXECUTING_FIRM, Tags.EXEC_BROKER);
            translateParty(writer, CLIENT, Tags.CLIENT_ID);
        } else {
            translateCapacity(writer, Tags.RULE_80A, Tags.ORDER_CAPACITY);
            if (writesMifidFields && attributes.moveToEntry(MifidFields.ORDER_ORIGINATION)) {
                writeEntry(writer, attributes, version);
            }
            if (writesMifidFields && attributes.moveToEntry(MifidFields.NO_ORDER_ATTRIBUTES)) {
                writeGroup(writer, version);
            }
            writeParties(writer, version);
        }
    }

    /** It is the only one that OrderCancelReject and OrderMassCancelReport have. */
    void writeSecondaryClOrdId(FixWriter writer, FixVersion version) {
        if (version != FixVersion.FIX_4_2 && attributes.moveToEntry(Tags.SECONDARY_CL_ORD_ID)) {
            writeEntry(writer, attributes, version);
        }
    }

    /** Returns every regulatory field of {@code report} as {@code tag=value}, whatever a FIX version can carry. */
    public static List<String> listFields(ReportDecoder report) {
        StoredAttributes attributes = wrapAttributes(report);
        return attributes.isEmpty() ? List.of() : new RegulatoryFieldWriter(attributes).listFields();
    }

    static StoredAttributes wrapAttributes(ReportDecoder report) {
        report.sbeRewind().skipClOrdId();
        report.skipOrigClOrdId();
        report.skipSymbol();
        report.skipAccount();
        StoredAttributes attributes = new StoredAttributes();
        attributes.wrapField(report.buffer(), report.limit(), report.actingVersion());
        return attributes;
    }

    private List<String> listFields() {
        List<String> fields = new ArrayList<>();
        attributes.moveToEntry(AttributeFormat.SEPARATOR_TAG);
        while (attributes.moveToNextEntry()) {
            if (attributes.getTag() == Tags.NO_PARTY_IDS || attributes.getTag() == MifidFields.NO_ORDER_ATTRIBUTES) {
                fields.add(attributes.getTag() + "=" + countGroupItems());
                for (members.rewindCursor(); members.moveToNextEntry(); ) {
                    fields.add(members.getTag() + "=" + members.value.getString());
                }
            } else if (attributes.getTag() == AttributeFormat.TRUNCATION_TAG) {
                fields.add("truncated=Y");
            } else if (attributes.getTag() != Tags.REF_TAG_ID && !RefusedTerms.isTermTag(attributes.getTag())) {
                fields.add(attributes.getTag() + "=" + attributes.value.getString());
            }
        }
        return fields;
    }

    private void writeParties(FixWriter writer, FixVersion version) {
        if (attributes.moveToEntry(Tags.NO_PARTY_IDS)) {
            writeGroup(writer, version);
        } else {
            writeCount(
                    writer,
                    Tags.NO_PARTY_IDS,
                    (attributes.moveToEntry(Tags.EXEC_BROKER) ? 1 : 0)
                            + (attributes.moveToEntry(Tags.CLIENT_ID) ? 1 : 0));
            writeAsParty(writer, Tags.EXEC_BROKER, EXECUTING_FIRM);
            writeAsParty(writer, Tags.CLIENT_ID, CLIENT);
        }
    }

    private void writeGroup(FixWriter writer, FixVersion version) {
        writeCount(writer, attributes.getTag(), countGroupItems());
        for (members.rewindCursor(); members.moveToNextEntry(); ) {
            writeEntry(writer, members, version);
        }
    }

    /** Wraps {@link #members} around the current entry. */
    private int countGroupItems() {
        int delimiterTag = attributes.getTag() == Tags.NO_PARTY_IDS ? Tags.PARTY_ID : MifidFields.ORDER_ATTRIBUTE_TYPE;
        int itemCount = 0;
        members.wrapGroup(attributes);
        for (members.rewindCursor(); members.moveToNextEntry(); ) {
            itemCount += members.getTag() == delimiterTag ? 1 : 0;
        }
        return itemCount;
    }

    private static void writeCount(FixWriter writer, int countTag, int itemCount) {
        if (itemCount != 0) {
            writer.putLong(countTag, itemCount);
        }
    }

    private void writeAsParty(FixWriter writer, int tag, char role) {
        if (attributes.moveToEntry(tag)) {
            attributes.value.writeOptional(writer, Tags.PARTY_ID);
            writer.putChar(Tags.PARTY_ROLE, role);
        }
    }

    /** Writes the first party with {@code role} under {@code tag}, unless the order has that tag itself. */
    private void translateParty(FixWriter writer, char role, int tag) {
        if (attributes.moveToEntry(tag) || !attributes.moveToEntry(Tags.NO_PARTY_IDS)) {
            return;
        }
        members.wrapGroup(attributes);
        for (members.rewindCursor(); members.moveToNextEntry(); ) {
            if (members.getTag() == Tags.PARTY_ID) {
                partyId.wrapText(members.value);
            } else if (members.getTag() == Tags.PARTY_ROLE) {
                members.value.skipLeadingZeros();
                if (members.value.getChar() == role) {
                    partyId.writeOptional(writer, tag);
                    return;
                }
            }
        }
    }

    private void translateCapacity(FixWriter writer, int sourceTag, int targetTag) {
        if (!attributes.moveToEntry(targetTag)
                && attributes.moveToEntry(sourceTag)
                && COMMON_CAPACITIES.indexOf(attributes.value.getChar()) >= 0) {
            attributes.value.writeOptional(writer, targetTag);
        }
    }

    private void writeEntry(FixWriter writer, StoredAttributes entries, FixVersion version) {
        int tag = entries.getTag();
        if (FixValidator.isIntegerTag(tag)) {
            // A stock dictionary compares an enumerated number as text.
            entries.value.skipLeadingZeros();
        }
        boolean isStockValue = !MifidFields.isMifidTag(tag) && entries.value.isListedValue(tag, version, scratch);
        if (isStockValue
                || (writesMifidFields && (MifidFields.isMifidTag(tag) || entries.value.isMifidValue(tag, scratch)))) {
            entries.value.writeOptional(writer, tag);
        }
    }
}
