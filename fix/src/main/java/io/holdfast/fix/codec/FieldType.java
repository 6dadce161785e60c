package io.holdfast.fix.codec;

/** The value formats that validation distinguishes. */
enum FieldType {
    STRING,
    /** Strings that single spaces separate. */
    MULTIPLE_VALUES,
    INTEGER,
    DECIMAL,
    CHARACTER,
    BOOLEAN,
    TIMESTAMP,
    /** Raw bytes, SOH included, whose length is the value of the preceding field. */
    DATA
}
