package io.holdfast.platform;

import java.util.Locale;

/** Identity of one end of a link, printed as {@code matcher-3}. */
public record NodeId(Kind kind, int index) {
    /** The kinds of process that may open a link. */
    public enum Kind {
        MATCHER,
        GATEWAY,
        LEARNER,
        OPERATOR
    }

    /** Every operator's command has this ID, and its credential tells them apart. */
    public static final NodeId OPERATOR = new NodeId(Kind.OPERATOR, 0);

    public static NodeId ofMatcher(int index) {
        return new NodeId(Kind.MATCHER, index);
    }

    public static NodeId ofGateway(int index) {
        return new NodeId(Kind.GATEWAY, index);
    }

    public static NodeId ofLearner(int index) {
        return new NodeId(Kind.LEARNER, index);
    }

    /** Tells whether the node holds the log and the state. */
    public boolean isReplica() {
        return kind == Kind.MATCHER || kind == Kind.LEARNER;
    }

    @Override
    public String toString() {
        return kind.name().toLowerCase(Locale.ROOT) + "-" + index;
    }
}
