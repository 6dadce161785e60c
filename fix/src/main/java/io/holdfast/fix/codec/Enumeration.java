package io.holdfast.fix.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The values that one FIX version defines for a field. */
final class Enumeration {
    /** Follows the first of the numbers that the standard leaves to bilateral agreement. */
    private static final String RANGE_SUFFIX = "+";

    private final FieldType type;
    private final boolean[] isCharacterDefined = new boolean[1 << Byte.SIZE];
    private final byte[][] longerValues;
    private final long firstPrivateNumber;

    Enumeration(FieldType type, List<String> values) {
        this.type = type;
        values.stream()
                .filter(value -> value.length() == 1)
                .forEach(value -> isCharacterDefined[value.charAt(0)] = true);
        longerValues = values.stream()
                .filter(value -> value.length() > 1 && !value.endsWith(RANGE_SUFFIX))
                .map(value -> value.getBytes(StandardCharsets.ISO_8859_1))
                .toArray(byte[][]::new);
        firstPrivateNumber = values.stream()
                .filter(value -> value.endsWith(RANGE_SUFFIX))
                .mapToLong(value -> Long.parseLong(value.replace(RANGE_SUFFIX, "")))
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Tells whether the field from {@code offset} to {@code limit}, which is not empty, holds only defined values. */
    boolean acceptsField(byte[] bytes, int offset, int limit) {
        int start = offset;
        while (type == FieldType.INTEGER && start < limit - 1 && bytes[start] == '0') {
            start++;
        }
        return hasListedValues(bytes, start, limit)
                || (firstPrivateNumber != Long.MAX_VALUE
                        && Numbers.parseInteger(bytes, start, limit) >= firstPrivateNumber);
    }

    /** Like {@link #acceptsField}, without leading zeros and the numbers of bilateral agreement. */
    boolean hasListedValues(byte[] bytes, int offset, int limit) {
        int start = offset;
        for (int index = offset; type == FieldType.MULTIPLE_VALUES && index < limit; index++) {
            if (bytes[index] == ' ') {
                if (!hasValue(bytes, start, index)) {
                    return false;
                }
                start = index + 1;
            }
        }
        return hasValue(bytes, start, limit);
    }

    private boolean hasValue(byte[] bytes, int offset, int limit) {
        if (limit - offset == 1) {
            return isCharacterDefined[bytes[offset] & 0xFF];
        }
        for (byte[] value : longerValues) {
            if (Arrays.equals(bytes, offset, limit, value, 0, value.length)) {
                return true;
            }
        }
        return false;
    }
}
