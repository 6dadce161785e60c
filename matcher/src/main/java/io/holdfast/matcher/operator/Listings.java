package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.config.SessionDefinition;
import io.holdfast.engine.DelayRecords;
import io.holdfast.engine.Engine;
import io.holdfast.engine.ReportConsumer;
import io.holdfast.engine.session.SessionSummary;
import io.holdfast.platform.link.Credential;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BookLevelEncoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.ListBookDecoder;
import io.holdfast.protocol.sbe.ListOrdersDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReadArchivedSessionsDecoder;
import io.holdfast.protocol.sbe.ReportDeliveryEncoder;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.SessionDefinitionDecoder;
import io.holdfast.protocol.sbe.SessionInfoEncoder;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers the List requests, one small page each, from the state of this replica. */
final class Listings {
    /** This code is rarely compiled, so a page is kept to what the interpreter encodes in well under a millisecond. */
    private static final int MAX_DEFINITIONS_PER_PAGE = 32;

    private static final int MAX_RECENT_REPORTS_PER_PAGE = 128;
    private static final int MAX_ORDERS_PER_PAGE =
            ResultPageBuilder.MAX_ITEM_BYTES / (Messages.LENGTH_PREFIX_SIZE + Messages.MAX_REQUEST_LENGTH);
    private static final int MAX_SESSION_BYTES_PER_PAGE = 32 * 1024;
    private static final int MAX_ITEM_LENGTH = 4096;

    private final UnsafeBuffer item = new UnsafeBuffer(new byte[MAX_ITEM_LENGTH]);
    private final UnsafeBuffer definition = new UnsafeBuffer(new byte[MAX_ITEM_LENGTH]);
    private final UnsafeBuffer defineSession = new UnsafeBuffer();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final SessionDefinitionDecoder sessionDefinition = new SessionDefinitionDecoder();
    private final SessionInfoEncoder sessionInfo = new SessionInfoEncoder();
    private final ReportDeliveryEncoder reportDelivery = new ReportDeliveryEncoder();
    private final ResendBatchDecoder resendBatch = new ResendBatchDecoder();
    private final Engine engine;
    private final BooleanSupplier isReadable;

    Listings(Engine engine, BooleanSupplier isReadable) {
        this.engine = engine;
        this.isReadable = isReadable;
    }

    void listSessions(Link link, long commandId, long cursor) {
        // The commands of an earlier release would take a fingerprint for another password.
        boolean hidesHashes = link.getPeerCredential().role() == Credential.Role.READ_ONLY
                && engine.getActiveVersion() >= ClusterVersion.V6;
        listDefinitions(
                link,
                commandId,
                cursor,
                engine.getSessions().getSessionCount(),
                sessionId -> encodeSessionInfo(sessionId, hidesHashes));
    }

    void listInstruments(Link link, long commandId, long cursor) {
        listDefinitions(
                link,
                commandId,
                cursor,
                engine.getVenue().getInstrumentCount(),
                index -> engine.getVenue().encodeInstrument(index, item, 0));
    }

    void listControls(Link link, long commandId, long cursor) {
        listDefinitions(
                link,
                commandId,
                cursor,
                engine.getVenue().getControlCount(),
                index -> engine.getVenue().encodeControl(index, item, 0));
    }

    void listOrders(Link link, ListOrdersDecoder request) {
        listPage(
                link,
                request.commandId(),
                request.cursor(),
                page -> engine.getSupervision()
                        .listOrders(
                                request,
                                MAX_ORDERS_PER_PAGE,
                                (_, buffer, offset, length) ->
                                        page.addItem(new UnsafeBuffer(buffer, offset, length), length)));
    }

    void listBook(Link link, ListBookDecoder request) {
        BookLevelEncoder level = new BookLevelEncoder().wrapAndApplyHeader(item, 0, headerEncoder);
        listPage(
                link,
                request.commandId(),
                request.cursor(),
                page -> engine.getSupervision().listBook(request, (isBuy, price, quantity, isContinuation) -> {
                    level.isBuy(Messages.toFlag(isBuy))
                            .price(price)
                            .quantity(quantity)
                            .isContinuation(Messages.toFlag(isContinuation));
                    page.addItem(item, level.limit());
                }));
    }

    void listDelays(DelayRecords delays, Link link, long commandId, long cursor) {
        listDefinitions(link, commandId, cursor, delays.getCount(), index -> delays.encodeDelay(index, item));
    }

    void readArchivedSessions(Link link, ReadArchivedSessionsDecoder request) {
        if (!refuseRequest(link, request.commandId(), request.position())) {
            OperatorReplies.sendBytes(
                    link,
                    request.commandId(),
                    engine.getArchive().readSessions(request.position(), MAX_SESSION_BYTES_PER_PAGE));
        }
    }

    /** Returns false if the reports are on disk and every reader is busy. */
    boolean listReports(Link link, long commandId, int sessionId, long cursor) {
        if (refuseSessionRequest(link, commandId, sessionId, cursor)) {
            return true;
        }
        long firstIndex = engine.getReports()
                .skipPurgedReports(
                        sessionId, Math.max(cursor, engine.getReports().getFirstReportIndex(sessionId)));
        ReportPage page =
                new ReportPage(link, commandId, firstIndex, engine.getReports().getLastReportIndex(sessionId) + 1);
        if (firstIndex < page.endIndex) {
            if (!engine.getReports().isReportInMemory(sessionId, firstIndex)) {
                return engine.getReports().readStoredReports(sessionId, firstIndex, page, page::sendPage);
            }
            engine.getReports().readRecentReports(sessionId, firstIndex, MAX_RECENT_REPORTS_PER_PAGE, page);
        }
        page.sendPage();
        return true;
    }

    /** Lists the messages under every number that they have had. Returns false if every reader is busy. */
    boolean listNumberedMessages(Link link, long commandId, int sessionId, long cursor) {
        if (refuseSessionRequest(link, commandId, sessionId, cursor)) {
            return true;
        }
        return engine.getReports()
                .fetchTrail(sessionId, cursor, (buffer, offset, _) -> sendResendBatch(link, commandId, buffer, offset));
    }

    /** A batch that met a damaged record is empty and keeps the cursor, so the client asks again. */
    private void sendResendBatch(Link link, long commandId, DirectBuffer buffer, int offset) {
        if (!refuseRequest(link, commandId, 0)) {
            DirectBuffer items = new UnsafeBuffer();
            resendBatch.wrapAndApplyHeader(buffer, offset, headerDecoder).wrapItems(items);
            OperatorReplies.sendPage(link, commandId, resendBatch.nextSeqNum(), items, items.capacity());
        }
    }

    private void listDefinitions(Link link, long commandId, long cursor, int itemCount, IntUnaryOperator encodeItem) {
        if (refuseRequest(link, commandId, cursor)) {
            return;
        }
        ResultPageBuilder page = new ResultPageBuilder(link, commandId);
        int index = (int) Math.min(cursor, itemCount);
        int endIndex = Math.min(index + MAX_DEFINITIONS_PER_PAGE, itemCount);
        while (index < endIndex && page.addItem(item, encodeItem.applyAsInt(index))) {
            index++;
        }
        page.sendPage(index, itemCount);
    }

    /** {@code fillPage} adds no more than fits, and returns the next cursor, or nothing if the request's subject is unknown. */
    private void listPage(Link link, long commandId, long cursor, Function<ResultPageBuilder, OptionalLong> fillPage) {
        if (!refuseRequest(link, commandId, cursor)) {
            ResultPageBuilder page = new ResultPageBuilder(link, commandId);
            fillPage.apply(page)
                    .ifPresentOrElse(
                            nextCursor -> page.sendPage(nextCursor, Long.MAX_VALUE),
                            () -> OperatorReplies.sendResult(link, commandId, CommandOutcome.NOT_FOUND));
        }
    }

    /** Answers a request that cannot be served, and returns whether it did. */
    private boolean refuseRequest(Link link, long commandId, long cursor) {
        if (cursor >= 0 && isReadable.getAsBoolean()) {
            return false;
        }
        OperatorReplies.sendResult(link, commandId, cursor < 0 ? CommandOutcome.INVALID : CommandOutcome.NOT_LEADER);
        return true;
    }

    private boolean refuseSessionRequest(Link link, long commandId, int sessionId, long cursor) {
        if (refuseRequest(link, commandId, cursor)) {
            return true;
        }
        boolean isUnknown = sessionId < 0 || sessionId >= engine.getSessions().getSessionCount();
        if (isUnknown) {
            OperatorReplies.sendResult(link, commandId, CommandOutcome.NOT_FOUND);
        }
        return isUnknown;
    }

    private int encodeSessionInfo(int sessionId, boolean hidesHash) {
        engine.getSessions().encodeSessionDefinition(sessionId, definition, 0);
        sessionDefinition.wrapAndApplyHeader(definition, 0, headerDecoder).wrapDefinition(defineSession);
        if (hidesHash) {
            SessionDefinition session = SessionDefinition.decodeMessage(defineSession, 0);
            int length = session.withAccess(
                            session.enabled(), session.passwordHash().toFingerprint())
                    .encodeCommand(definition, 0);
            defineSession.wrap(definition, 0, length);
        }
        SessionSummary summary = engine.getSessions().getSessionSummary(sessionId);
        sessionInfo
                .wrapAndApplyHeader(item, 0, headerEncoder)
                .sessionId(sessionId)
                .ownerClientId(summary.ownerClientId())
                .loggedOn(Messages.toFlag(summary.isLoggedOn()))
                .nextInboundSeqNum(summary.nextInboundSeqNum())
                .nextOutboundSeqNum(summary.nextOutboundSeqNum())
                .lastReportIndex(summary.lastReportIndex())
                .deliveredReportIndex(summary.deliveredReportIndex())
                .ownerLost(Messages.toFlag(
                        summary.isLoggedOn() && !engine.getSessions().isServed(sessionId)))
                .putDefinition(defineSession, 0, defineSession.capacity());
        return Messages.HEADER_LENGTH + sessionInfo.encodedLength();
    }

    /** A page of ReportDelivery items, which a read from disk fills later. */
    private final class ReportPage implements ReportConsumer {
        private final ResultPageBuilder page;
        private final long endIndex;
        private long nextIndex;

        ReportPage(Link link, long commandId, long firstIndex, long endIndex) {
            this.endIndex = endIndex;
            page = new ResultPageBuilder(link, commandId);
            nextIndex = firstIndex;
        }

        @Override
        public boolean onReport(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
            reportDelivery
                    .wrapAndApplyHeader(item, 0, headerEncoder)
                    .sessionId(sessionId)
                    .reportIndex(reportIndex)
                    .putReport(buffer, offset, length);
            if (!page.addItem(item, Messages.HEADER_LENGTH + reportDelivery.encodedLength())) {
                return false;
            }
            nextIndex = reportIndex + 1;
            return true;
        }

        void sendPage() {
            page.sendPage(nextIndex, endIndex);
        }
    }
}
