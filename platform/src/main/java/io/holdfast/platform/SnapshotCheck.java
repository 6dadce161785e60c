package io.holdfast.platform;

/** The result of reading a snapshot's files. A description names the file. */
public sealed interface SnapshotCheck {
    SnapshotCheck INTACT = new Intact();

    record Intact() implements SnapshotCheck {}

    /** A file is corrupt, short, missing or unreadable, so another copy must replace it. */
    record Damaged(String description) implements SnapshotCheck {}

    /** A file has a format that this release cannot read, so the node must stop and change nothing. */
    record UnknownVersion(String description) implements SnapshotCheck {}
}
