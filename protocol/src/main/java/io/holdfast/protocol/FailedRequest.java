package io.holdfast.protocol;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QuarantineDecoder;
import io.holdfast.protocol.sbe.QuarantineEncoder;
import io.holdfast.protocol.sbe.QuarantinePhase;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A request on which the engine has thrown or hung. The fields are those of the Quarantine message. */
public record FailedRequest(
        QuarantinePhase phase,
        long entryTerm,
        long entryIndex,
        int requestOffset,
        long precedingExecId,
        boolean mayHaveSentReports,
        String session,
        String clOrdId,
        String symbol,
        String cause) {
    private static final int MAX_TEXT_LENGTH = 200;

    /** The texts come from a broker or an exception, and go to logs and terminals. */
    public FailedRequest {
        session = toPrintableText(session);
        clOrdId = toPrintableText(clOrdId);
        symbol = toPrintableText(symbol);
        cause = toPrintableText(cause);
    }

    public static FailedRequest decodeMessage(DirectBuffer buffer, int offset) {
        QuarantineDecoder decoder =
                new QuarantineDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        return new FailedRequest(
                decoder.phase(),
                decoder.entryTerm(),
                decoder.entryIndex(),
                decoder.requestOffset(),
                decoder.precedingExecId(),
                decoder.mayHaveSentReports() == Flag.TRUE,
                decoder.session(),
                decoder.clOrdId(),
                decoder.symbol(),
                decoder.cause());
    }

    public DirectBuffer encodeMessage(long commandId) {
        QuarantineEncoder encoder = new QuarantineEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .commandId(commandId)
                .phase(phase)
                .entryTerm(entryTerm)
                .entryIndex(entryIndex)
                .requestOffset(requestOffset)
                .precedingExecId(precedingExecId)
                .mayHaveSentReports(Messages.toFlag(mayHaveSentReports))
                .session(session)
                .clOrdId(clOrdId)
                .symbol(symbol)
                .cause(cause);
        return new UnsafeBuffer(encoder.buffer(), 0, encoder.limit());
    }

    public FailedRequest withPhase(QuarantinePhase newPhase) {
        return withState(newPhase, mayHaveSentReports);
    }

    public FailedRequest withPossibleReports() {
        return withState(phase, /* hasPossibleReports= */ true);
    }

    private FailedRequest withState(QuarantinePhase newPhase, boolean hasPossibleReports) {
        return new FailedRequest(
                newPhase,
                entryTerm,
                entryIndex,
                requestOffset,
                precedingExecId,
                hasPossibleReports,
                session,
                clOrdId,
                symbol,
                cause);
    }

    public boolean isInEntry(long term, long index) {
        return entryIndex == index && entryTerm == term;
    }

    public boolean isSameRequest(FailedRequest other) {
        return isInEntry(other.entryTerm, other.entryIndex) && requestOffset == other.requestOffset;
    }

    public boolean precedes(FailedRequest other) {
        return entryIndex == other.entryIndex ? requestOffset < other.requestOffset : entryIndex < other.entryIndex;
    }

    public String describeRequest() {
        return "the request with ClOrdID " + clOrdId + " of session " + session + " in entry " + entryIndex;
    }

    private static String toPrintableText(String text) {
        return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)).replaceAll("[^ -~]", "?");
    }
}
