package io.holdfast.protocol;

import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;

/**
 * When and where a request was received, in one int64, so that it costs the order path one copy. From the top: 52 bits of
 * epoch microseconds, 11 of the gateway's index, and one for a request that the gateway has transmitted again.
 */
public final class Receipt {
    /** Stands for a request from before cluster version 3, and for a report that answers no request. */
    public static final long NONE = 0;

    private static final long RESUBMITTED_FLAG = 1;
    private static final int GATEWAY_SHIFT = 1;
    private static final int GATEWAY_MASK = (1 << 11) - 1;
    private static final int TIME_SHIFT = 12;
    private static final long MICROSECOND_NS = 1000;

    private Receipt() {}

    public static long packReceipt(long receivedEpochNs, int gatewayIndex) {
        return (receivedEpochNs / MICROSECOND_NS) << TIME_SHIFT | (long) (gatewayIndex & GATEWAY_MASK) << GATEWAY_SHIFT;
    }

    public static long markResubmitted(long receipt) {
        return receipt == NONE ? NONE : receipt | RESUBMITTED_FLAG;
    }

    /** Returns that of the request which {@code report} answers. */
    public static long readReceipt(ReportDecoder report) {
        return report.requestType() == RequestType.NONE || report.kind() == ReportKind.MARKET_STATUS
                ? NONE
                : report.lastPrice();
    }

    public static long getTimeNs(long receipt) {
        return (receipt >>> TIME_SHIFT) * MICROSECOND_NS;
    }

    public static int getGatewayIndex(long receipt) {
        return (int) (receipt >>> GATEWAY_SHIFT) & GATEWAY_MASK;
    }

    public static boolean isResubmitted(long receipt) {
        return (receipt & RESUBMITTED_FLAG) != 0;
    }
}
