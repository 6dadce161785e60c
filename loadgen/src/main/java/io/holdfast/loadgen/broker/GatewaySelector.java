package io.holdfast.loadgen.broker;

import io.holdfast.config.BrokerEntry;
import io.holdfast.loadgen.options.SessionSettings;
import java.net.InetSocketAddress;

/** Selects the gateway that one session connects to: its primary, or its backup after a failure. */
final class GatewaySelector {
    private static final int PRIMARY = 0;

    private final InetSocketAddress[] addresses;
    private long failBackDelayNs;
    private int addressIndex = PRIMARY;

    GatewaySelector(BrokerEntry entry, SessionSettings settings) {
        InetSocketAddress primary = InetSocketAddress.createUnresolved(entry.host(), entry.port());
        InetSocketAddress backup = InetSocketAddress.createUnresolved(entry.backupHost(), entry.backupPort());
        this.addresses = settings.useBackup() && !backup.equals(primary)
                ? new InetSocketAddress[] {primary, backup}
                : new InetSocketAddress[] {primary};
        this.failBackDelayNs = settings.failBackDelay().toNanos();
    }

    InetSocketAddress getAddress() {
        return addresses[addressIndex];
    }

    /** Returns 0 for the primary and 1 for the backup. */
    int getAddressIndex() {
        return addressIndex;
    }

    /** Returns true if a session that has been logged on for {@code activeNs} must return to its primary. */
    boolean isFailBackDue(long activeNs) {
        return addressIndex != PRIMARY && failBackDelayNs > 0 && activeNs >= failBackDelayNs;
    }

    void disableFailBack() {
        failBackDelayNs = 0;
    }

    void selectNext() {
        addressIndex = (addressIndex + 1) % addresses.length;
    }

    void selectPrimary() {
        addressIndex = PRIMARY;
    }
}
