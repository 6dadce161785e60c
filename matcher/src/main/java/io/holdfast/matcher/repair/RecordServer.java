package io.holdfast.matcher.repair;

import io.holdfast.engine.Engine;
import io.holdfast.engine.store.MissingRecord;
import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.RecordSource;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchRecordsDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.StoredRecordsEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Answers FetchRecords, one at a time for each link. */
public final class RecordServer implements LinkHandler {
    /** Learns of each response. */
    public interface Listener {
        /** {@code lossLocation} is null unless the record at {@code position} is lost here too. */
        void onRecordsServed(int peerIndex, long position, @Nullable String lossLocation);
    }

    private final MutableDirectBuffer output = new ExpandableArrayBuffer();
    private final List<Link> busyLinks = new ArrayList<>();
    private final Engine engine;
    private final Listener listener;

    public RecordServer(Engine engine, Listener listener) {
        this.engine = engine;
        this.listener = listener;
    }

    @Override
    public void onLinkOpened(Link link) {}

    @Override
    public void onLinkClosed(Link link, String reason) {}

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        FetchRecordsDecoder request =
                new FetchRecordsDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        PositionRange range = new PositionRange(request.position(), request.endPosition());
        if (!MissingRecord.isValidRange(range)) {
            throw new MalformedMessageException("FetchRecords has an invalid range: " + range);
        }
        if (!busyLinks.contains(link)) {
            busyLinks.add(link);
            engine.readRecords(
                    range,
                    request.reclaimPass(),
                    request.isHistoryForked() == Flag.TRUE,
                    response -> sendRecords(link, range.start(), response));
        }
        return true;
    }

    private void sendRecords(Link link, long position, RecordSource.Response response) {
        busyLinks.remove(link);
        listener.onRecordsServed(link.getPeer().index(), position, response.loss());
        int length = new StoredRecordsEncoder()
                .wrapAndApplyHeader(output, 0, new MessageHeaderEncoder())
                .position(position)
                .isFinal(Messages.toFlag(response.loss() != null))
                .putRecords(response.encodedRecords(), 0, response.encodedRecords().length)
                .limit();
        if (!link.offer(output, 0, length)) {
            link.close("the send buffer has no space for StoredRecords");
        }
    }
}
