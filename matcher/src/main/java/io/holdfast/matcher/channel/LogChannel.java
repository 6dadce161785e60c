package io.holdfast.matcher.channel;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ring.MessageRing;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the consensus loop's {@link EngineProxy} and the engine loop's {@link LogProxy} share. Each field has one writer. */
final class LogChannel {
    /** To the engine: index, term, timestampNs and the payload of a committed entry. */
    static final int ENTRY_TYPE = 1;

    /** To the engine: term and index of the highest commit. It precedes every entry and state that it covers. */
    static final int COMMIT_TYPE = 2;

    /** To the engine: entryNumber of its proposal, and the index that the log gave it. */
    static final int PROPOSED_TYPE = 3;

    /** To the log: term, entryNumber and the payload of an entry. */
    static final int PROPOSAL_TYPE = 4;

    static final int PAIR_LENGTH = 2 * Long.BYTES;
    static final int ENTRY_HEADER_LENGTH = 3 * Long.BYTES;

    final MessageRing toEngine;
    final MessageRing toLog;

    /** The entries that the engine has applied or dropped. Unlike an index, a count cannot belong to a replaced state. */
    final AtomicLong finishedEntryCount = new AtomicLong();

    final AtomicLong finishedEntryBytes = new AtomicLong();

    /** The total time for which the engine has had an entry to apply. */
    final AtomicLong busyNs = new AtomicLong();

    // The engine loop writes these.
    volatile boolean isVersionServed;
    volatile int activeVersion;
    volatile long readStallNs;
    volatile long awaitedIndex;

    // The consensus loop writes these.
    volatile long confirmableIndex;
    volatile LogStatus status = LogStatus.INITIAL;

    /** For the consensus loop only. */
    private @Nullable ReplicatedLog log;

    LogChannel(Environment consensusLoop, Environment engineLoop, int ringBytes) {
        toEngine = new MessageRing(consensusLoop, engineLoop, ringBytes);
        toLog = new MessageRing(engineLoop, consensusLoop, ringBytes);
    }

    void setLog(ReplicatedLog log) {
        this.log = log;
    }

    ReplicatedLog getLog() {
        return Objects.requireNonNull(log);
    }
}
