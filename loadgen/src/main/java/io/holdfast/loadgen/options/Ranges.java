package io.holdfast.loadgen.options;

/** Range checks on options. */
final class Ranges {
    private Ranges() {}

    static void checkRange(String name, double value, long minimum, long maximum) {
        if (!(value >= minimum && value <= maximum)) {
            throw new IllegalArgumentException(name + " must be from " + minimum + " to " + maximum + ", not " + value);
        }
    }
}
