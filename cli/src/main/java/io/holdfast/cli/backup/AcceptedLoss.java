package io.holdfast.cli.backup;

/** What a backup may lack because its source does. Only a promotion accepts any, since no matcher is left to supply it. */
enum AcceptedLoss {
    NONE,
    /** Archived days, and blocks of them, whose reports are reclaimed. */
    ARCHIVE,
    ARCHIVE_AND_REPORTS
}
