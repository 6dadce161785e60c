package io.holdfast.fix.codec;

import io.holdfast.protocol.sbe.FixVersion;

/** SessionRejectReason(373) with the standard Text(58). */
public enum SessionRejectReason {
    INVALID_TAG_NUMBER(0, "Invalid tag number"),
    REQUIRED_TAG_MISSING(1, "Required tag missing"),
    TAG_NOT_DEFINED_FOR_MESSAGE_TYPE(2, "Tag not defined for this message type"),
    TAG_SPECIFIED_WITHOUT_VALUE(4, "Tag specified without a value"),
    VALUE_IS_INCORRECT(5, "Value is incorrect (out of range) for this tag"),
    INCORRECT_DATA_FORMAT(6, "Incorrect data format for value"),
    COMP_ID_PROBLEM(9, "CompID problem"),
    SENDING_TIME_ACCURACY_PROBLEM(10, "SendingTime accuracy problem"),
    INVALID_MSG_TYPE(11, "Invalid MsgType"),
    TAG_APPEARS_MORE_THAN_ONCE(13, "Tag appears more than once"),
    TAG_OUT_OF_ORDER(14, "Tag specified out of required order"),
    GROUP_FIELDS_OUT_OF_ORDER(15, "Repeating group fields out of order"),
    INCORRECT_GROUP_COUNT(16, "Incorrect NumInGroup count for repeating group");

    private static final int MAX_FIX_4_2_CODE = 11;

    private final int code;
    private final String text;

    SessionRejectReason(int code, String text) {
        this.code = code;
        this.text = text;
    }

    public int getCode() {
        return code;
    }

    public String getText() {
        return text;
    }

    /** If false, a Reject must omit tag 373, because a client of that version refuses the code. */
    public boolean isDefinedIn(FixVersion version) {
        return version != FixVersion.FIX_4_2 || code <= MAX_FIX_4_2_CODE;
    }
}
