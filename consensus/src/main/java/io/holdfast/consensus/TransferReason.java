package io.holdfast.consensus;

/** Why a leader that still runs is replaced. */
public enum TransferReason {
    REQUEST("it was asked to"),
    SNAPSHOT("its snapshot is due"),
    GATEWAY_REACH("another member reaches more gateways"),
    MEMBER_REACH("another member reaches more members"),
    SITE("its site has no gateway"),
    GATEWAY_DELAY("its round trip to a gateway is long"),
    MAJORITY_DELAY("its round trip to a majority is long"),
    DISK_DELAY("its disk is slow"),
    APPLY_DELAY("its state machine lags");

    private final String description;

    TransferReason(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
