package io.holdfast.consensus.storage;

/**
 * Entries that a peer must supply. They are fetched from the last one backwards, because only its term is always known.
 *
 * @param location the file and offset of the damage
 */
public record LogGap(long firstIndex, long lastIndex, long lastTerm, String location) {
    public String describeDamage() {
        return location + " is damaged or missing, so the log lacks entries " + firstIndex + " to " + lastIndex;
    }
}
