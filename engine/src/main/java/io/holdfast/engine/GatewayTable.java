package io.holdfast.engine;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.GatewaySet;

/** The gateways that operators have added or retired. Those of the first cluster.toml are not in the log. */
final class GatewayTable {
    private static final long ID_COUNT_ROW = 0;
    private static final long CHANGE_COUNT_ROW = 1;
    private static final long FIRST_RETIRED_FLAG_ROW = 2;

    private final LongTable rows;
    private final LongTable addressFingerprints;

    GatewayTable(StateMemory memory) {
        rows = new LongTable(memory, "gateways", 1);
        addressFingerprints = new LongTable(memory, "gateways.addresses", 1);
    }

    /** Returns false if {@code clientId} was added with another address. */
    boolean trySetAddress(int clientId, long addressFingerprint) {
        if (addressFingerprints.getValue(clientId, 0) == 0) {
            addressFingerprints.setValue(clientId, 0, addressFingerprint);
        }
        return addressFingerprints.getValue(clientId, 0) == addressFingerprint;
    }

    void setMembership(int clientId, boolean isRetired) {
        rows.raiseValue(ID_COUNT_ROW, 0, clientId + 1L);
        addChange();
        rows.setFlag(FIRST_RETIRED_FLAG_ROW + clientId, 0, isRetired);
    }

    /** Lost entries count as a change, because they may have held one. */
    void addChange() {
        rows.addValue(CHANGE_COUNT_ROW, 0, 1);
    }

    boolean isRetired(int clientId) {
        return rows.getFlag(FIRST_RETIRED_FLAG_ROW + clientId, 0);
    }

    long getChangeCount() {
        return rows.getValue(CHANGE_COUNT_ROW, 0);
    }

    GatewaySet toGatewaySet() {
        return GatewaySet.ofPredicate((int) rows.getValue(ID_COUNT_ROW, 0), this::isRetired);
    }
}
