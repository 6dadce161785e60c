package io.holdfast.loadgen.flood;

import io.holdfast.platform.Agent;
import java.util.List;
import java.util.stream.Collectors;

/** The sessions of one flood. Any thread may call the methods other than {@link #doWork}. */
public record FloodFirm(List<FloodBroker> brokers) implements Agent {
    public boolean isPrepared() {
        return brokers.stream().allMatch(FloodBroker::isPrepared);
    }

    public void startFlood() {
        brokers.forEach(FloodBroker::startFlood);
    }

    public void stopFlood() {
        brokers.forEach(FloodBroker::stopFlood);
    }

    public long getRequestCount() {
        return brokers.stream().mapToLong(FloodBroker::getRequestCount).sum();
    }

    public long getAnswerCount(Answer answer) {
        return brokers.stream()
                .mapToLong(broker -> broker.getAnswerCount(answer))
                .sum();
    }

    /** Returns "" unless the venue has logged a session out. */
    public String getLogoutText() {
        return brokers.stream().map(FloodBroker::getLogoutText).distinct().collect(Collectors.joining());
    }

    @Override
    public int doWork(long nowNs) {
        return brokers.stream().mapToInt(broker -> broker.doWork(nowNs)).sum();
    }
}
