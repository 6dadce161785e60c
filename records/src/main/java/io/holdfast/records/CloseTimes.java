package io.holdfast.records;

import io.holdfast.engine.archive.DayId;
import io.holdfast.protocol.sbe.ClosedDayInfoDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** When each day closed, which an archive file does not hold. An outage can delay a seal by any time. */
public record CloseTimes(Map<DayId, Long> timesNsByDay) {
    static final CloseTimes UNKNOWN = new CloseTimes(Map.of());

    private static final long USUAL_SEAL_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    static CloseTimes decodeMessages(List<ClosedDayInfoDecoder> infos) {
        Map<DayId, Long> timesNsByDay = new HashMap<>();
        infos.stream()
                .filter(info -> info.closeTimeNs() > 0)
                .forEach(info -> timesNsByDay.put(decodeDayId(info), info.closeTimeNs()));
        return new CloseTimes(timesNsByDay);
    }

    /** Returns {@link #getTimeNs} of each of {@code infos}. */
    static LongStream listTimesNs(List<ClosedDayInfoDecoder> infos) {
        return infos.stream().map(CloseTimes::decodeDayId).mapToLong(decodeMessages(infos)::getTimeNs);
    }

    static DayId decodeDayId(ClosedDayInfoDecoder info) {
        return new DayId(info.dayNumber(), info.sealTimeNs());
    }

    /** Estimates the time from the seal if it is unknown, as in a listing or a directory of an earlier release. */
    long getTimeNs(DayId day) {
        return timesNsByDay.getOrDefault(day, day.sealTimeNs() - USUAL_SEAL_DELAY_NS);
    }
}
