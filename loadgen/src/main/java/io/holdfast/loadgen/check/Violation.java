package io.holdfast.loadgen.check;

/** One broken promise. In {@code detail}, {@code #n} is an event's index, which is also the number in its ClOrdID. */
public record Violation(ViolationKind kind, String session, String detail) {
    @Override
    public String toString() {
        return "%s (%s) %s: %s".formatted(kind, kind.getPromise(), session, detail);
    }
}
