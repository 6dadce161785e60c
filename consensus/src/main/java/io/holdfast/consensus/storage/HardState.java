package io.holdfast.consensus.storage;

/**
 * What a replica must remember besides its log.
 *
 * @param isReplacement whether it may have lost entries or a vote, as on an empty disk, and has not caught up since
 */
public record HardState(long term, int votedFor, boolean isReplacement) {
    public static final int NO_VOTE = -1;

    HardState withReplacement(boolean newIsReplacement) {
        return new HardState(term, votedFor, newIsReplacement);
    }
}
