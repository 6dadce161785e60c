package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.engine.Engine;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.ListTradesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;

/** Answers ListTrades, also without a leader. */
final class TradeRequests {
    private static final int MAX_PENDING_READ_COUNT = 4;

    private final ListTradesDecoder request = new ListTradesDecoder();
    private final Engine engine;
    private final BooleanSupplier isReadable;
    private int pendingReadCount;

    TradeRequests(Engine engine, BooleanSupplier isReadable) {
        this.engine = engine;
        this.isReadable = isReadable;
    }

    /** Returns false if the request must be passed again. The outcome CONFLICT means that a record waits for its repair. */
    boolean listTrades(Link link, DirectBuffer buffer, int offset) {
        if (pendingReadCount == MAX_PENDING_READ_COUNT) {
            return false;
        }
        long commandId = request.wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                .commandId();
        if (!isReadable.getAsBoolean()) {
            OperatorReplies.sendResult(link, commandId, CommandOutcome.NOT_LEADER);
            return true;
        }
        pendingReadCount++;
        engine.getArchive().listTrades(request, result -> {
            pendingReadCount--;
            result.ifPresentOrElse(
                    page -> OperatorReplies.sendPage(
                            link,
                            commandId,
                            page.nextCursor(),
                            page.items(),
                            page.items().capacity()),
                    () -> OperatorReplies.sendResult(link, commandId, CommandOutcome.CONFLICT));
        });
        return true;
    }
}
