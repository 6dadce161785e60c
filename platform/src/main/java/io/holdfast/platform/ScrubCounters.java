package io.holdfast.platform;

/** What one kind of stored data has had verified, found damaged and repaired since the start. For the event loop only. */
public final class ScrubCounters {
    private long scrubbedBytes;
    private long damagedCount;
    private long repairedCount;

    public void onScrubbed(long byteCount) {
        scrubbedBytes += byteCount;
    }

    /** Counts a damaged record, batch or file, once however often it is read. */
    public void onDamaged() {
        damagedCount++;
    }

    /** Counts damage whose data has been replaced or is no longer needed. */
    public void onRepaired() {
        repairedCount++;
    }

    /** Counts damage that was repaired in the step that found it. */
    public void onRepairedAtOnce(int damageCount) {
        damagedCount += damageCount;
        repairedCount += damageCount;
    }

    public long getScrubbedBytes() {
        return scrubbedBytes;
    }

    public long getDamagedCount() {
        return damagedCount;
    }

    public long getRepairedCount() {
        return repairedCount;
    }

    public long getUnrepairedCount() {
        return damagedCount - repairedCount;
    }
}
