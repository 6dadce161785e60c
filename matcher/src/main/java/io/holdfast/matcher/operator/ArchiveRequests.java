package io.holdfast.matcher.operator;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.matcher.archive.ArchiveService;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ClosedDayInfoEncoder;
import io.holdfast.protocol.sbe.ListClosedDaysDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers an operator's requests for the archive. It needs neither a leader nor a recovered replica. */
final class ArchiveRequests {
    private static final int MAX_DAYS_PER_PAGE = 32;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer item =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + ClosedDayInfoEncoder.BLOCK_LENGTH]);
    private final ClosedDayInfoEncoder encoder =
            new ClosedDayInfoEncoder().wrapAndApplyHeader(item, 0, new MessageHeaderEncoder());
    private final ListClosedDaysDecoder listRequest = new ListClosedDaysDecoder();
    private final ReadArchiveBlockDecoder readRequest = new ReadArchiveBlockDecoder();
    private final ArchiveService archive;

    ArchiveRequests(ArchiveService archive) {
        this.archive = archive;
    }

    void listDays(Link link, DirectBuffer buffer, int offset) {
        listRequest.wrapAndApplyHeader(buffer, offset, header);
        ResultPageBuilder page = new ResultPageBuilder(link, listRequest.commandId());
        List<ArchiveService.DayInfo> days = archive.streamDays(Math.clamp(listRequest.cursor(), 0, Integer.MAX_VALUE))
                .limit(MAX_DAYS_PER_PAGE)
                .toList();
        for (ArchiveService.DayInfo day : days) {
            ArchiveFile file = day.file();
            encoder.dayNumber(file.day().dayNumber())
                    .sealTimeNs(file.day().sealTimeNs())
                    .epochDay((int) file.date().toEpochDay())
                    .closeTimeNs(day.closeTimeNs())
                    .fileSize(file.size())
                    .removed(Messages.toFlag(day.isRemoved()))
                    .damaged(Messages.toFlag(day.isDamaged()))
                    .missing(Messages.toFlag(day.isMissing()))
                    .reclaimed(Messages.toFlag(day.isReclaimed()))
                    .openEpochDay((int) archive.getOpenDate().toEpochDay());
            page.addItem(item, item.capacity());
        }
        page.sendPage(
                days.size() < MAX_DAYS_PER_PAGE
                        ? 0
                        : days.getLast().file().day().dayNumber() + 1L,
                Long.MAX_VALUE);
    }

    /** Returns false if the request must be passed again. */
    boolean readBlock(Link link, DirectBuffer buffer, int offset) {
        return archive.serveBlock(link, readRequest.wrapAndApplyHeader(buffer, offset, header));
    }
}
