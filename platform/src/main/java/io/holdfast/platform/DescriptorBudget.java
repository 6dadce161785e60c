package io.holdfast.platform;

/** Divides the file descriptors of a process, so that connections cannot take those that its files and links need. */
public record DescriptorBudget(int descriptorCount) {
    public static final DescriptorBudget UNLIMITED = new DescriptorBudget(Integer.MAX_VALUE);
    public static final int MAX_HANDSHAKE_COUNT = 256;

    /** The HTTP server reads its limit once, so this also fits 1,024 descriptors, in case the limit is lowered later. */
    private static final int MAX_METRICS_CONNECTION_COUNT = 64;
    /** The JVM's own files, a gateway's data files and selectors, and the operators' links. */
    private static final int GATEWAY_FILE_COUNT = 128;
    /** A link, and the file of that node's held requests. */
    private static final int DESCRIPTORS_PER_PEER = 2;

    /** Returns how many connections to a link port may be unauthenticated. */
    public int getMaxHandshakeCount() {
        return Math.min(MAX_HANDSHAKE_COUNT, descriptorCount / 8);
    }

    public int getMaxMetricsConnectionCount() {
        return Math.min(MAX_METRICS_CONNECTION_COUNT, descriptorCount / 16);
    }

    public int getMaxBrokerConnectionCount(int nodeCount) {
        return descriptorCount
                - getMaxHandshakeCount()
                - getMaxMetricsConnectionCount()
                - GATEWAY_FILE_COUNT
                - DESCRIPTORS_PER_PEER * nodeCount;
    }
}
