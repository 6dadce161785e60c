package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.DayId;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportEncoder;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Times are hours since 1970. The file's own close is at hour 41, on the second date, and an outage delays its seal. */
class JoinedDayCheckTest {
    private static final int UPGRADE_HOUR = 32;
    private static final int CLOSE_HOUR = 41;

    private final JoinedDayCheck check = new JoinedDayCheck(
            new ArchiveFile(new DayId(0, TimeUnit.HOURS.toNanos(CLOSE_HOUR + 1)), LocalDate.ofEpochDay(1), 0));
    private ItemDecoder.ItemHandler handler = check.wrapHandler((_, _) -> {});

    @Test
    void refusesCloseOfEarlierDate() {
        addAcknowledgement(1, 10);
        addExpiry(1, 17);
        addAcknowledgement(3, 34);
        addExpiry(3, CLOSE_HOUR);

        assertThatThrownBy(this::checkInUtc).hasMessageContaining("before 1970-01-01T17:00:00Z");
    }

    @Test
    void refusesCloseOfEarlierDateBeforeEmptyDay() {
        addAcknowledgement(1, 10);
        addExpiry(1, 24);

        assertThatThrownBy(this::checkInUtc).hasMessageContaining("before 1970-01-02T00:00:00Z");
    }

    @Test
    void acceptsCloseOfSameDateOnlyWithKnownTimeZone() {
        addAcknowledgement(1, 20);
        addExpiry(1, 30);
        addAcknowledgement(3, 34);

        assertThatCode(this::checkInUtc).doesNotThrowAnyException();
        assertThatThrownBy(() -> check.requireSingleDate(Optional::empty)).hasMessageContaining("earlier date");
    }

    @Test
    void acceptsExpiriesOfPreviousAndOwnCloseInEveryPass() {
        for (int pass = 0; pass < 2; pass++) {
            addAcknowledgement(3, 17);
            addExpiry(1, 17);
            addAcknowledgement(4, 34);
            addExpiry(3, CLOSE_HOUR);
        }

        assertThatCode(this::checkInUtc).doesNotThrowAnyException();
        assertThatCode(() -> check.requireSingleDate(Optional::empty)).doesNotThrowAnyException();
    }

    @Test
    void acceptsExpiriesOfImportedDayWhoseSealTimeIsItsClose() {
        JoinedDayCheck importedCheck = new JoinedDayCheck(
                new ArchiveFile(new DayId(0, TimeUnit.HOURS.toNanos(30)), LocalDate.ofEpochDay(1), 0));
        handler = importedCheck.wrapHandler((_, _) -> {});
        addAcknowledgement(1, 25);
        addExpiry(1, 30);

        assertThatCode(() -> importedCheck.requireSingleDate(Optional::empty)).doesNotThrowAnyException();
    }

    private void checkInUtc() {
        check.requireSingleDate(() -> Optional.of(ZoneOffset.UTC));
    }

    private void addAcknowledgement(long orderId, int hour) {
        addReport(orderId, hour, '0', Reason.NONE);
    }

    private void addExpiry(long orderId, int hour) {
        addReport(orderId, hour, 'C', Reason.END_OF_DAY);
    }

    private void addReport(long orderId, int hour, char execType, Reason reason) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[512]);
        new ReportEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .orderId(orderId)
                .transactTimeNs(TimeUnit.HOURS.toNanos(hour))
                .execType((byte) execType)
                .reason(reason);
        new MessageHeaderEncoder()
                .wrap(message, 0)
                .version(hour < UPGRADE_HOUR ? ClusterVersion.V1 : ClusterVersion.V2);
        handler.onItem(message, /* isOfDay= */ true);
    }
}
