package io.holdfast.fix.codec;

import io.holdfast.fix.codec.Dictionary.Group;
import io.holdfast.fix.codec.Dictionary.Layout;
import io.holdfast.fix.codec.Dictionary.Section;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Checks the structure, value formats and enumerated values of an inbound message, and reports the first fault in wire
 * order. Of a valid but unsupported message type it checks only the header.
 */
public final class FixValidator {
    private final Dictionary dictionary = Dictionary.INSTANCE;

    /** The number of the group entry in which each tag was last seen. Numbers never repeat, so it needs no clearing. */
    private final long[] entryNumbersByTag = new long[Dictionary.MAX_TAG + 1];

    private long lastEntryNumber;
    private @Nullable Enumeration[] enumerationsByTag = {};
    private int maxTag;
    private boolean acceptsMifidFields;
    private boolean acceptsUserDefinedTags;
    private int nextField;
    private int refTag;

    /** Returns whether {@code version} defines {@code msgType}, whether or not the venue supports it. */
    public static boolean isKnownMsgType(int msgType, FixVersion version) {
        return msgType == MsgTypes.USER_DEFINED || Dictionary.INSTANCE.hasMsgType(msgType, version);
    }

    /** Tells whether a stock dictionary of {@code version} accepts the first {@code length} bytes as the value of {@code tag}. */
    public static boolean isListedValue(int tag, FixVersion version, byte[] value, int length) {
        Enumeration enumeration =
                Dictionary.isStandardTag(tag) ? Dictionary.INSTANCE.getEnumerations(version)[tag] : null;
        return enumeration == null || enumeration.hasListedValues(value, 0, length);
    }

    /** Tells whether leading zeros in the value of {@code tag} have no meaning. */
    public static boolean isIntegerTag(int tag) {
        return Dictionary.isStandardTag(tag) && Dictionary.INSTANCE.getType(tag) == FieldType.INTEGER;
    }

    /** Returns the tags of the standard that belong to neither the header nor the trailer. */
    public static BitSet createStandardBodyTags() {
        BitSet tags = new BitSet();
        tags.set(1, Dictionary.MAX_TAG + 1);
        for (int tag = 1; tag <= Dictionary.MAX_TAG; tag++) {
            if (Dictionary.INSTANCE.getHeaderLayout().sectionsByTag[tag] != null) {
                tags.clear(tag);
                Group group = Dictionary.INSTANCE.getGroup(tag);
                if (group != null) {
                    tags.andNot(group.memberTags());
                }
            }
        }
        return tags;
    }

    /** Returns null if the parsed message is valid. Otherwise {@link #getRefTag()} names the field at fault. */
    public @Nullable SessionRejectReason validate(FixMessage message, FixVersion version) {
        int msgType = message.getMsgType();
        if (!isKnownMsgType(msgType, version)) {
            return rejectTag(Tags.MSG_TYPE, SessionRejectReason.INVALID_MSG_TYPE);
        }
        maxTag = Dictionary.getMaxTag(version);
        acceptsMifidFields = version != FixVersion.FIX_4_2;
        enumerationsByTag = dictionary.getEnumerations(version);
        acceptsUserDefinedTags = msgType == MsgTypes.LOGON || !MsgTypes.isSessionMessage(msgType);
        // Later versions have SecurityListRequest in its place.
        boolean isSuperseded = msgType == MsgTypes.SECURITY_DEFINITION_REQUEST && version != FixVersion.FIX_4_2;
        Layout supportedLayout = isSuperseded ? null : dictionary.getLayout(msgType);
        Layout layout = supportedLayout != null ? supportedLayout : dictionary.getHeaderLayout();
        SessionRejectReason reason = validateFields(message, layout, supportedLayout != null);
        return reason != null ? reason : validateRequiredTags(message, layout);
    }

    /** Returns RefTagID(371) for the last fault. */
    public int getRefTag() {
        return refTag;
    }

    private @Nullable SessionRejectReason validateFields(FixMessage message, Layout layout, boolean checksBody) {
        Section currentSection = Section.HEADER;
        nextField = FixMessage.FIRST_FIELD_INDEX;
        while (nextField < message.getFieldLimit()) {
            int tag = message.getTagAt(nextField);
            if (!isIgnoredTag(tag)) {
                boolean isDefined = isDefinedTag(tag);
                Section section = isDefined ? layout.sectionsByTag[tag] : null;
                if (section == null) {
                    return checksBody ? rejectUnexpectedTag(tag, isDefined) : null;
                }
                if (section.compareTo(currentSection) < 0) {
                    return rejectTag(tag, SessionRejectReason.TAG_OUT_OF_ORDER);
                }
                if (message.findField(tag) != nextField) {
                    return rejectTag(tag, SessionRejectReason.TAG_APPEARS_MORE_THAN_ONCE);
                }
                currentSection = section;
            }
            SessionRejectReason reason = consumeField(message, tag);
            if (reason != null) {
                return reason;
            }
        }
        return null;
    }

    /** Checks the value of the next field and moves past it, and past its entries if it is a group's count. */
    private @Nullable SessionRejectReason consumeField(FixMessage message, int tag) {
        int field = nextField++;
        if (message.getLengthAt(field) == 0) {
            return rejectTag(tag, SessionRejectReason.TAG_SPECIFIED_WITHOUT_VALUE);
        }
        if (isIgnoredTag(tag)) {
            return null;
        }
        // It is the one integer that reports echo and no enumeration bounds, and stock engines parse it into 32 bits.
        boolean overflows = tag == Tags.PARTY_SUB_ID_TYPE && message.getLongAt(field) != (int) message.getLongAt(field);
        if (overflows || !message.hasFormatAt(field, dictionary.getType(tag))) {
            return rejectTag(tag, SessionRejectReason.INCORRECT_DATA_FORMAT);
        }
        Enumeration enumeration = enumerationsByTag[tag];
        if (enumeration != null
                && !message.hasDefinedValueAt(field, enumeration)
                && !(acceptsMifidFields && MifidFields.hasMifidValueAt(message, field))) {
            return rejectTag(tag, SessionRejectReason.VALUE_IS_INCORRECT);
        }
        Group group = dictionary.getGroup(tag);
        return group == null ? null : consumeGroup(message, group, tag, message.getLongAt(field));
    }

    /** The dictionary's nesting bounds the recursion. Members after the delimiter may come in any order. */
    private @Nullable SessionRejectReason consumeGroup(
            FixMessage message, Group group, int countTag, long expectedCount) {
        int entryCount = 0;
        long entryNumber = 0;
        // CheckSum(10) is the last field and no member, so it ends the loop.
        for (int tag = message.getTagAt(nextField); isInGroup(tag, group); tag = message.getTagAt(nextField)) {
            if (tag == group.delimiterTag()) {
                entryCount++;
                entryNumber = ++lastEntryNumber;
            } else if (!isIgnoredTag(tag)) {
                if (entryCount == 0 || entryNumbersByTag[tag] == entryNumber) {
                    return rejectTag(tag, SessionRejectReason.GROUP_FIELDS_OUT_OF_ORDER);
                }
                entryNumbersByTag[tag] = entryNumber;
            }
            SessionRejectReason reason = consumeField(message, tag);
            if (reason != null) {
                return reason;
            }
        }
        return entryCount == expectedCount ? null : rejectTag(countTag, SessionRejectReason.INCORRECT_GROUP_COUNT);
    }

    private @Nullable SessionRejectReason validateRequiredTags(FixMessage message, Layout layout) {
        for (int tag : layout.requiredTags) {
            if (!message.hasField(tag) && !hasSubstitute(message, tag)) {
                return rejectTag(tag, SessionRejectReason.REQUIRED_TAG_MISSING);
            }
        }
        return null;
    }

    private static boolean hasSubstitute(FixMessage message, int tag) {
        return (tag == Tags.ORIG_CL_ORD_ID && message.hasField(Tags.ORDER_ID))
                || (tag == Tags.SYMBOL && message.hasField(Tags.SECURITY_ID));
    }

    private boolean isInGroup(int tag, Group group) {
        return isIgnoredTag(tag) || (isDefinedTag(tag) && group.memberTags().get(tag));
    }

    private boolean isDefinedTag(int tag) {
        return (tag > 0 && tag <= maxTag) || (acceptsMifidFields && MifidFields.isMifidTag(tag));
    }

    private boolean isIgnoredTag(int tag) {
        return tag >= Dictionary.FIRST_USER_DEFINED_TAG && acceptsUserDefinedTags;
    }

    private SessionRejectReason rejectUnexpectedTag(int tag, boolean isDefined) {
        return rejectTag(
                tag,
                isDefined
                        ? SessionRejectReason.TAG_NOT_DEFINED_FOR_MESSAGE_TYPE
                        : SessionRejectReason.INVALID_TAG_NUMBER);
    }

    private SessionRejectReason rejectTag(int tag, SessionRejectReason reason) {
        refTag = tag;
        return reason;
    }
}
