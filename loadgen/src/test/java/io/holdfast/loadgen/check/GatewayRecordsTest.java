package io.holdfast.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayRecordsTest {
    private final SessionHistory history = new SessionHistory(
            new SessionProfile("S", "F", false, false, false, false, false, false, false), ChunkPool.createOnHeap(), 0);

    /** The request is sent at 1 s, and the reset follows at 20 s. */
    @ParameterizedTest
    @CsvSource({"2, 3, true", "2, 9, false", "8, 9, true", "8, 15, false"})
    void excusesALostRequestOnlyIfItsGatewayFailedBeforeItCouldCommitIt(long logonS, long faultS, boolean isExcused) {
        int requestIndex = appendEvent(EventType.NEW_ORDER, 1).getIndex();
        appendEvent(EventType.LOGON, logonS);
        appendEvent(EventType.LOGON, 20).addFlag(Event.RESET);
        GatewayFaults faults =
                createFaults(new Interval(TimeUnit.SECONDS.toNanos(faultS), TimeUnit.SECONDS.toNanos(faultS + 1)));

        assertThat(new GatewayRecords(history, (_, _) -> faults).mayLoseRequestBeforeReset(requestIndex))
                .isEqualTo(isExcused);
    }

    /** Every question about an interval is answered by whether it overlaps {@code outage}. */
    private static GatewayFaults createFaults(Interval outage) {
        return (GatewayFaults) Proxy.newProxyInstance(
                GatewayFaults.class.getClassLoader(),
                new Class<?>[] {GatewayFaults.class},
                (_, _, arguments) -> outage.overlaps((Interval) arguments[0]));
    }

    private Event appendEvent(EventType type, long timeS) {
        return history.appendEvent(type, TimeUnit.SECONDS.toNanos(timeS), new Event());
    }
}
