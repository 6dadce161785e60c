package io.holdfast.platform.simulation;

import java.util.List;
import java.util.function.Consumer;

/** The hops from one node to another: the source's egress, the link and the target's ingress. */
final class NetworkPath {
    private final Simulator simulator;
    private final NetworkHop egress;
    private final NetworkHop link = new NetworkHop();
    private final NetworkHop ingress;
    private final List<NetworkHop> hops;
    private final Consumer<Runnable> baseNetwork;

    /** {@code baseNetwork} runs a delivery after the latency and the partitions that apply to every packet. */
    NetworkPath(Simulator simulator, NetworkHop egress, NetworkHop ingress, Consumer<Runnable> baseNetwork) {
        this.simulator = simulator;
        this.egress = egress;
        this.ingress = ingress;
        this.hops = List.of(egress, link, ingress);
        this.baseNetwork = baseNetwork;
    }

    void setLinkConditions(LinkConditions conditions) {
        link.setConditions(conditions);
    }

    boolean isIdeal() {
        return egress.isIdeal() && link.isIdeal() && ingress.isIdeal();
    }

    boolean hasSlowStart() {
        return egress.getConditions().hasSlowStart()
                || link.getConditions().hasSlowStart()
                || ingress.getConditions().hasSlowStart();
    }

    double getLossProbability() {
        double deliveryProbability = 1;
        for (NetworkHop hop : hops) {
            deliveryProbability *= 1 - hop.getConditions().lossProbability();
        }
        return 1 - deliveryProbability;
    }

    /** Returns the largest one-way delay with empty queues. */
    long getDelayNs() {
        long delayNs = simulator.getOptions().networkDelay().maxNs();
        for (NetworkHop hop : hops) {
            delayNs += hop.getConditions().delayNs();
        }
        return delayNs;
    }

    /** Runs {@code delivery} when a packet of {@code byteCount} that leaves after {@code departureDelayNs} arrives. */
    void sendPacket(long departureDelayNs, int byteCount, Runnable delivery) {
        forwardPacket(0, departureDelayNs, byteCount, delivery);
    }

    private void forwardPacket(int hopIndex, long delayNs, int byteCount, Runnable delivery) {
        if (delayNs > 0) {
            simulator.schedule(delayNs, () -> forwardPacket(hopIndex, 0, byteCount, delivery));
        } else if (hopIndex == hops.size()) {
            baseNetwork.accept(delivery);
        } else {
            long hopDelayNs = hops.get(hopIndex).enqueuePacket(byteCount, simulator.getNowNs());
            forwardPacket(hopIndex + 1, hopDelayNs, byteCount, delivery);
        }
    }
}
