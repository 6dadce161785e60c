package io.holdfast.consensus.repair;

import io.holdfast.platform.link.MalformedMessageException;

/** A member's answer to the request for an entry. */
enum RepairResult {
    /** It has not answered, or is still loading or repairing its own data. */
    UNKNOWN(0),
    /** The response carries the entry. */
    ENTRIES(1),
    /** It cannot read the entry, but has applied that index, so its snapshot can replace it. */
    APPLIED(2),
    /** Its log does not hold the entry. */
    ABSENT(3),
    /** Its own copy is damaged. */
    DAMAGED(4);

    final int code;

    RepairResult(int code) {
        this.code = code;
    }

    static RepairResult decodeResult(int code) {
        for (RepairResult result : values()) {
            if (result.code == code) {
                return result;
            }
        }
        throw new MalformedMessageException("RepairResponse has the unknown result " + code);
    }
}
