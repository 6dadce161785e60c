package io.holdfast.protocol;

import java.time.DateTimeException;
import java.time.LocalDate;

/**
 * The FIX tags of the order terms for which OrderRequest has no field. From cluster version 5, they are the entries that directly
 * follow the separator of a request's attributes, so each report echoes them. Each value is a positive decimal number.
 */
public final class TermTags {
    /** ExecInst, whose only stored value is {@link #POST_ONLY}. */
    public static final int EXEC_INST = 18;

    public static final int MIN_QTY = 110;
    public static final int MAX_FLOOR = 111;

    /** ExpireDate, as YYYYMMDD. A good-till-date order is a good-till-cancel order with this term. */
    public static final int EXPIRE_DATE = 432;

    /** Participate, don't initiate. */
    public static final int POST_ONLY = 6;

    private TermTags() {}

    public static boolean isTermTag(int tag) {
        return tag == EXEC_INST || tag == MIN_QTY || tag == MAX_FLOOR || tag == EXPIRE_DATE;
    }

    /** Converts a value of {@link #EXPIRE_DATE} to days since 1970. Returns 0 unless it is a later date with a year of four digits. */
    public static int toEpochDay(long expireDate) {
        if (expireDate < 1970_01_01 || expireDate > 9999_12_31) {
            return 0;
        }
        int value = (int) expireDate;
        try {
            return (int)
                    LocalDate.of(value / 10_000, value / 100 % 100, value % 100).toEpochDay();
        } catch (DateTimeException _) {
            return 0;
        }
    }
}
