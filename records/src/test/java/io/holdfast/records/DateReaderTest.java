package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.engine.archive.ItemDecoder;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.TimeInForce;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * Each file is of its own date, and is written as its reports. "0:7" has ExecType 0 and OrderID 7, a leading "-" marks a
 * report that the file does not own, and a trailing "g" one of a GTC order. "C:7@2g" is of an order that is good till day 2.
 */
class DateReaderTest {
    @Test
    void takesExpiriesOfImportedDayFromNextFile() {
        Archive archive = new ScriptedArchive("0:1 0:2 4:2", "C:1 0:4 0:5", "C:4 0:7 C:5 -0:9 C:7");

        assertThat(readDate(archive, 0)).isEqualTo("0:1 0:2 4:2 C:1");
        assertThat(readDate(archive, 1)).isEqualTo("0:4 0:5 C:4 C:5");
        assertThat(readDate(archive, 2)).isEqualTo("0:7 C:7");
    }

    @Test
    void takesExpiriesFromBeyondDayWithoutOrders() {
        Archive archive = new ScriptedArchive("0:1 0:2", "C:1", "C:2 0:5 C:5");

        assertThat(readDate(archive, 0)).isEqualTo("0:1 0:2 C:1 C:2");
        assertThat(readDate(archive, 1)).isEmpty();
        assertThat(readDate(archive, 2)).isEqualTo("0:5 C:5");
    }

    @Test
    void takesLateExpiriesOfGoodTillDateOrdersFromLaterFiles() {
        ScriptedArchive archive =
                new ScriptedArchive("0:1@1g 0:2@2g 0:3@3g", "0:4@1g", "C:4@1g", "C:1@1g C:2@2g C:3@3g");
        archive.daysSealedByClose = Set.of(1, 2);

        assertThat(readDate(archive, 0)).isEqualTo("0:1 0:2 0:3");
        assertThat(readDate(archive, 1)).isEqualTo("0:4 C:4 C:1");
        assertThat(readDate(archive, 2)).isEqualTo("C:2");
        assertThat(readDate(archive, 3)).isEqualTo("C:3");
    }

    /** An operator's close before the end of the ExpireDate leaves the order open. */
    @Test
    void keepsExpiryInItsFileIfThePreviousSealHasWaited() {
        Archive archive = new ScriptedArchive("0:1@0g", "C:1@0g");

        assertThat(readDate(archive, 0)).isEqualTo("0:1");
        assertThat(readDate(archive, 1)).isEqualTo("C:1");
    }

    @Test
    void failsIfFileWithExpiriesIsAbsent() {
        assertThatThrownBy(() -> readDate(new ScriptedArchive("0:1"), 0)).hasMessageContaining("day 1");
    }

    @Test
    void needsNoLaterFileOnceEveryDayOrderHasEnded() {
        Archive archive = new ScriptedArchive("0:1 0:2 0:3 0:4g F:1 -0:6 -4:2 C:3");

        assertThat(readDate(archive, 0)).isEqualTo("0:1 0:2 0:3 0:4 F:1 C:3");
    }

    @Test
    void omitsExpiriesOfCloseBeforeTheArchive() {
        assertThat(readDate(new ScriptedArchive("C:1 0:3 C:3"), 0)).isEqualTo("0:3 C:3");
    }

    private static String readDate(Archive archive, int epochDay) {
        List<ArchiveFile> files = archive.findDays(LocalDate.ofEpochDay(epochDay));
        DateReader reader = DateReader.createReaders(archive, files, new SessionIdentities())
                .getFirst();
        List<String> reports = new ArrayList<>();
        reader.readItems((message, isOfDay) -> {
            ReportDecoder report = new ReportDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
            if (isOfDay) {
                reports.add((char) report.execType() + ":" + report.orderId());
            }
        });
        reader.requireAllExpiries();
        return String.join(" ", reports);
    }

    private static DirectBuffer encodeReport(String text) {
        char execType = text.charAt(0);
        UnsafeBuffer message = new UnsafeBuffer(new byte[512]);
        String attributes = "";
        if (text.contains("@")) {
            int tag = TermTags.EXPIRE_DATE;
            attributes = "\0\0\0" + (char) (tag & 0xFF) + (char) (tag >> Byte.SIZE) + (char) 8
                    + LocalDate.ofEpochDay(Character.digit(text.charAt(4), 10))
                            .format(DateTimeFormatter.BASIC_ISO_DATE);
        }
        new ReportEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .kind(ReportKind.EXECUTION)
                .execType((byte) execType)
                .orderId(Character.digit(text.charAt(2), 10))
                .timeInForce(text.endsWith("g") ? TimeInForce.GOOD_TILL_CANCEL : TimeInForce.DAY)
                .leavesQuantity(execType == '0' ? 1 : 0)
                .reason(execType == 'C' ? Reason.END_OF_DAY : Reason.NONE)
                .clOrdId("")
                .origClOrdId("")
                .symbol("")
                .account("")
                .putAttributes(attributes.getBytes(StandardCharsets.ISO_8859_1), 0, attributes.length());
        return message;
    }

    private static final class ScriptedArchive implements Archive {
        private final List<String> days;
        private Set<Integer> daysSealedByClose = Set.of();

        ScriptedArchive(String... days) {
            this.days = List.of(days);
        }

        @Override
        public List<ArchiveFile> findDays(LocalDate date) {
            return List.of(createFile((int) date.toEpochDay()));
        }

        @Override
        public List<ArchiveFile> listFilesAfter(int dayNumber) {
            return IntStream.range(dayNumber + 1, days.size())
                    .mapToObj(ScriptedArchive::createFile)
                    .toList();
        }

        @Override
        public boolean readDay(ArchiveFile file, SessionIdentities sessions, ItemDecoder.ItemHandler handler) {
            for (String text : days.get(file.day().dayNumber()).split(" ", -1)) {
                handler.onItem(encodeReport(text.replace("-", "")), !text.startsWith("-"));
            }
            return true;
        }

        @Override
        public ArchiveBlock readBlock(ArchiveFile file, BlockAddress address) {
            throw new UnsupportedOperationException();
        }

        @Override
        public DayCatalog getCatalog() {
            Map<DayId, Long> closeTimesNs = new HashMap<>();
            for (ArchiveFile file : listFilesAfter(-1)) {
                int dayNumber = file.day().dayNumber();
                closeTimesNs.put(file.day(), dayNumber + (daysSealedByClose.contains(dayNumber - 1) ? 0L : 1L));
            }
            return new DayCatalog(listFilesAfter(-1), LocalDate.MAX, new CloseTimes(closeTimesNs));
        }

        @Override
        public List<DataLosses.Loss> listLaterLosses(LocalDate date) {
            return List.of();
        }

        @Override
        public void requireWholeDate(LocalDate date) {
            throw new UnsupportedOperationException();
        }

        private static ArchiveFile createFile(int dayNumber) {
            return new ArchiveFile(new DayId(dayNumber, dayNumber + 1L), LocalDate.ofEpochDay(dayNumber), 0);
        }
    }
}
