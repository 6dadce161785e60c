package io.holdfast.consensus.raft;

/** How many entries a leader sends. The more they are, the less do frequent heartbeats add. */
enum LeaderLoad {
    IDLE,
    BUSY,
    /** Its event loops spin, and so keep a heartbeat interval of under a millisecond. */
    HIGH;

    private static final int HIGH_ENTRY_FACTOR = 4;

    /** {@code entriesPerHeartbeat} refers to the heartbeats of an idle leader. */
    static LeaderLoad classifyRate(double entriesPerHeartbeat) {
        return entriesPerHeartbeat > HIGH_ENTRY_FACTOR ? HIGH : entriesPerHeartbeat > 1 ? BUSY : IDLE;
    }

    static LeaderLoad decodeLoad(int code) {
        return code == HIGH.getCode() ? HIGH : code == BUSY.getCode() ? BUSY : IDLE;
    }

    short getCode() {
        return switch (this) {
            case IDLE -> 0;
            case BUSY -> 1;
            case HIGH -> 2;
        };
    }
}
