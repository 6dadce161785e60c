package io.holdfast.fix.venue;

import static io.holdfast.protocol.AttributeFormat.ENTRY_HEADER_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MifidFields;
import io.holdfast.fix.codec.RoutingTags;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.Messages;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.AsciiEncoding;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes the {@code attributes} of a request or stored message: FIX fields that its answers need and the engine does
 * not, in the {@link AttributeFormat}. {@link StoredAttributes} reads it, and skips the tags that it does not know.
 */
public final class Attributes {
    /** A field of this length fills the value of one group entry. */
    private static final int MAX_FIELD_LENGTH = AttributeFormat.MAX_VALUE_LENGTH - ENTRY_HEADER_LENGTH;

    private static final Group PARTIES = new Group(
            Tags.NO_PARTY_IDS,
            Tags.PARTY_ID,
            List.of(
                    tag -> tag == Tags.PARTY_ID_SOURCE,
                    tag -> tag == Tags.PARTY_ROLE,
                    tag -> tag == MifidFields.PARTY_ROLE_QUALIFIER,
                    tag -> tag == Tags.NO_PARTY_SUB_IDS || tag == Tags.PARTY_SUB_ID || tag == Tags.PARTY_SUB_ID_TYPE));
    private static final Group ORDER_ATTRIBUTES = new Group(
            MifidFields.NO_ORDER_ATTRIBUTES,
            MifidFields.ORDER_ATTRIBUTE_TYPE,
            List.of(tag -> tag == MifidFields.ORDER_ATTRIBUTE_VALUE));

    /** A repeating group, whose {@code memberSelectors} are in the standard's order. */
    private record Group(int countTag, int delimiterTag, List<IntPredicate> memberSelectors) {}

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_ATTRIBUTES_LENGTH]);
    private final IntArrayList addedTags = new IntArrayList();
    private int length;
    private int routingLength;
    private int lengthLimit;

    /** The entry of the current group that takes its next member. */
    private int groupOffset;

    private int groupTag;

    private int omittedTag;
    private int repeatedTag;

    /** Replaces the content with those routing fields of {@code message} that fit, and returns its length. */
    public int encodeFields(FixMessage message) {
        length = 0;
        lengthLimit = AttributeFormat.MAX_ROUTING_LENGTH;
        omittedTag = Tags.NONE;
        for (int index = 0; index < RoutingTags.COUNT; index++) {
            int tag = RoutingTags.getTag(index);
            if (message.hasField(tag)) {
                addField(tag, message.getBuffer(), message.getOffset(tag), message.getLength(tag));
            }
        }
        routingLength = length;
        return length;
    }

    /** Appends the terms, Parties, OrderAttributes and the fields with {@code keptTags}, as far as they fit. A message without any adds nothing. */
    void addRegulatoryFields(FixMessage message, BitSet keptTags, OrderTerms terms) {
        lengthLimit = Math.min(
                routingLength + AttributeFormat.MAX_REGULATORY_LENGTH,
                Messages.MAX_ATTRIBUTES_LENGTH - ENTRY_HEADER_LENGTH);
        addEntry(AttributeFormat.SEPARATOR_TAG, 0);
        int emptyLength = length;
        terms.addTerms(this);
        addedTags.clear();
        repeatedTag = Tags.NONE;
        for (int field = FixMessage.FIRST_FIELD_INDEX; field < message.getFieldLimit(); field++) {
            int tag = message.getTagAt(field);
            if (keptTags.get(Math.max(0, tag))) {
                if (addedTags.containsInt(tag)) {
                    repeatedTag = tag;
                    return;
                }
                addedTags.addInt(tag);
                addFieldAt(message, field);
            }
        }
        if (message.hasField(Tags.NO_PARTY_IDS)) {
            addGroup(message, PARTIES);
        }
        if (message.hasField(MifidFields.NO_ORDER_ATTRIBUTES)) {
            addGroup(message, ORDER_ATTRIBUTES);
        }
        lengthLimit = Messages.MAX_ATTRIBUTES_LENGTH;
        if (omittedTag != Tags.NONE) {
            addEntry(AttributeFormat.TRUNCATION_TAG, 0);
        }
        length = length == emptyLength ? routingLength : length;
    }

    /** Inserts an entry before all others, as the last change. Returns false if it does not fit. */
    boolean tryPrependEntry(int tag, byte[] value) {
        int entryLength = ENTRY_HEADER_LENGTH + value.length;
        if (length + entryLength > buffer.capacity()) {
            return false;
        }
        System.arraycopy(buffer.byteArray(), 0, buffer.byteArray(), entryLength, length);
        buffer.putChar(0, (char) tag, LITTLE_ENDIAN);
        buffer.putByte(AttributeFormat.LENGTH_OFFSET, (byte) value.length);
        buffer.putBytes(ENTRY_HEADER_LENGTH, value);
        length += entryLength;
        return true;
    }

    /** Returns the buffer whose content starts at offset 0. */
    public DirectBuffer getBuffer() {
        return buffer;
    }

    int getLength() {
        return length;
    }

    /** Returns a tag that did not fit, or {@link Tags#NONE}. */
    int getOmittedTag() {
        return omittedTag;
    }

    /** Returns a regulatory tag that occurs twice, which the validator allows for a user-defined one, or {@link Tags#NONE}. */
    int getRepeatedTag() {
        return repeatedTag;
    }

    /** Adds one of the {@link OrderTerms} unless {@code value} is 0. They come first, so they always fit. */
    void addTerm(int tag, int value) {
        if (value != 0) {
            addNumber(tag, value);
        }
    }

    /** Adds RefTagID(371) if it fits, so that a refusal can name the field at fault. */
    void addRefTag(int refTag) {
        startRefusalFields();
        addNumber(Tags.REF_TAG_ID, refTag);
    }

    /** Adds one of the {@link RefusedTerms}, if {@code message} has it and it fits. */
    void addRefusedTerm(FixMessage message, int tag) {
        if (message.hasField(tag)) {
            startRefusalFields();
            addField(tag, message.getBuffer(), message.getOffset(tag), message.getLength(tag));
        }
    }

    private void addNumber(int tag, int value) {
        int digitCount = AsciiEncoding.digitCount(value);
        if (addEntry(tag, digitCount)) {
            buffer.putNaturalIntAscii(length - digitCount, value);
        }
    }

    private void startRefusalFields() {
        lengthLimit = Messages.MAX_ATTRIBUTES_LENGTH;
        if (length == routingLength) {
            // Before the separator, they would replace the order's routing fields in the answer.
            addEntry(AttributeFormat.SEPARATOR_TAG, 0);
        }
    }

    /** Stock engines expect the members of a group in the standard's order, which a request need not have. */
    private void addGroup(FixMessage message, Group group) {
        int lastItemEnd = length;
        int lastItemGroupOffset = length;
        groupTag = group.countTag();
        boolean isComplete = startGroupEntry();
        for (int field = FixMessage.FIRST_FIELD_INDEX; isComplete && field < message.getFieldLimit(); field++) {
            if (message.getTagAt(field) == group.delimiterTag()) {
                isComplete = addMember(message, field) && addMembers(message, field, group);
                lastItemEnd = isComplete ? length : lastItemEnd;
                lastItemGroupOffset = isComplete ? groupOffset : lastItemGroupOffset;
            }
        }
        length = lastItemEnd;
        groupOffset = lastItemGroupOffset;
        if (length > groupOffset) {
            writeGroupLength();
        }
        if (!isComplete) {
            omittedTag = groupTag;
        }
    }

    /** Adds the members that follow the delimiter at {@code firstField}, and tells whether they fit. */
    private boolean addMembers(FixMessage message, int firstField, Group group) {
        for (int index = 0; index < group.memberSelectors().size(); index++) {
            IntPredicate isSelected = group.memberSelectors().get(index);
            for (int field = firstField + 1;
                    field < message.getFieldLimit() && message.getTagAt(field) != group.delimiterTag();
                    field++) {
                if (isSelected.test(message.getTagAt(field)) && !addMember(message, field)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean addMember(FixMessage message, int field) {
        boolean fitsGroupEntry = length - groupOffset + message.getLengthAt(field) <= AttributeFormat.MAX_VALUE_LENGTH;
        if (!(fitsGroupEntry || startGroupEntry()) || !addFieldAt(message, field)) {
            return false;
        }
        writeGroupLength();
        return true;
    }

    private boolean startGroupEntry() {
        groupOffset = length;
        return addEntry(groupTag, 0);
    }

    private void writeGroupLength() {
        buffer.putByte(
                groupOffset + AttributeFormat.LENGTH_OFFSET, (byte) (length - groupOffset - ENTRY_HEADER_LENGTH));
    }

    private boolean addFieldAt(FixMessage message, int field) {
        return addField(
                message.getTagAt(field), message.getBuffer(), message.getOffsetAt(field), message.getLengthAt(field));
    }

    private boolean addField(int tag, DirectBuffer source, int valueOffset, int valueLength) {
        if (addEntry(tag, valueLength)) {
            buffer.putBytes(length - valueLength, source, valueOffset, valueLength);
            return true;
        }
        omittedTag = tag;
        return false;
    }

    /** Adds an entry whose value the caller writes, or returns false if it does not fit. */
    private boolean addEntry(int tag, int valueLength) {
        if (valueLength > MAX_FIELD_LENGTH || length + ENTRY_HEADER_LENGTH + valueLength > lengthLimit) {
            return false;
        }
        buffer.putChar(length, (char) tag, LITTLE_ENDIAN);
        buffer.putByte(length + AttributeFormat.LENGTH_OFFSET, (byte) valueLength);
        length += ENTRY_HEADER_LENGTH + valueLength;
        return true;
    }
}
