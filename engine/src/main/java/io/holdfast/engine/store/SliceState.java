package io.holdfast.engine.store;

/** What a replica knows of one slice of its store. */
public enum SliceState {
    NO_KNOWN_DAMAGE,
    UNDER_REPAIR,
    /** It lacks records that are lost on every matcher, or needed by none. */
    IRREPARABLE
}
