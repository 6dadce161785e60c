package io.holdfast.engine.version;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.ClusterVersion;

/** A view of the {@link ClusterVersion} in force. All instances over one memory share the value. */
public final class ActiveVersion {
    private final LongTable table;

    public ActiveVersion(StateMemory memory) {
        table = new LongTable(memory, "cluster-version", 1);
    }

    public int getVersion() {
        return Math.max(ClusterVersion.V1, (int) table.getValue(0, 0));
    }

    public boolean isAtLeast(int version) {
        return getVersion() >= version;
    }

    public void raiseVersion(int version) {
        table.raiseValue(0, 0, version);
    }
}
