package io.holdfast.benchmarks.micro;

import static io.holdfast.benchmarks.micro.EntryWriter.GATEWAY_COUNT;

import io.holdfast.loadgen.workload.OrderRequestGenerator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionEncoder;
import io.holdfast.protocol.sbe.DefineFirmEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.RegisterClientEncoder;
import java.util.stream.IntStream;

/** Defines the venue and logs every session on. Session n belongs to gateway n modulo the gateway count. */
final class VenueCommands {
    static final int SESSION_COUNT = 4_000;
    static final int SYMBOL_COUNT = 1_000;
    static final long TICK_SIZE = OrderRequestGenerator.TICK_SIZE;

    private static final String SYMBOL_PREFIX = "SYM";
    private static final int FIRM_COUNT = 400;
    private static final long LIMIT = 1_000_000;
    private static final long MAX_NOTIONAL = 1_000_000_000_000L;

    private VenueCommands() {}

    static String getSymbol(int index) {
        return SYMBOL_PREFIX + (SYMBOL_COUNT + index);
    }

    static int parseSymbolIndex(String symbol) {
        return Integer.parseInt(symbol.substring(SYMBOL_PREFIX.length())) - SYMBOL_COUNT;
    }

    /** With {@code usesControls}, instruments have an ISIN and both price bands, and firms have limits. The flow reaches none. */
    static void writeEntry(EntryWriter writer, boolean usesControls) {
        writer.startEntry();
        writer.finishMessage(new ActivateVersionEncoder()
                .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .clusterVersion(ClusterVersion.LATEST)
                .limit());
        writer.finishMessage(new DefineVenueEncoder()
                .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .sequenceLease(LIMIT)
                .limit());
        IntStream.range(0, SYMBOL_COUNT).forEach(index -> writeInstrument(writer, index, usesControls));
        IntStream.range(0, SESSION_COUNT).forEach(sessionId -> writeSession(writer, sessionId));
        IntStream.range(0, usesControls ? FIRM_COUNT : 0).forEach(firmId -> writeFirm(writer, firmId));
        IntStream.range(0, GATEWAY_COUNT).forEach(gateway -> writeLogons(writer, gateway));
        writer.finishEntry();
    }

    private static void writeFirm(EntryWriter writer, int firmId) {
        writer.finishMessage(new DefineFirmEncoder()
                .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .maxOpenNotional(MAX_NOTIONAL)
                .maxExecutedNotional(MAX_NOTIONAL)
                .firm("FIRM" + firmId)
                .limit());
    }

    private static void writeInstrument(EntryWriter writer, int index, boolean usesControls) {
        writer.finishMessage(new DefineInstrumentEncoder()
                .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .tickSize(TICK_SIZE)
                .lotSize(1)
                .minPrice(TICK_SIZE)
                .maxPrice(LIMIT * TICK_SIZE)
                .maxQuantity(LIMIT)
                .cancelsOrders(Flag.FALSE)
                .delisted(Flag.FALSE)
                .bandBasisPoints(usesControls ? 1000 : 0)
                .referencePrice(usesControls ? 100 * Messages.PRICE_SCALE : 0)
                .staticBandBasisPoints(usesControls ? 2000 : 0)
                .volatilityAuctionS(usesControls ? 120 : 0)
                .isin(usesControls ? "XS%010d".formatted(index) : "")
                .symbol(getSymbol(index))
                .putTickTable(new byte[0], 0, 0)
                .reason("")
                .limit());
    }

    private static void writeSession(EntryWriter writer, int sessionId) {
        writer.finishMessage(new DefineSessionEncoder()
                .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .enabled(Flag.TRUE)
                .senderCompId("BROKER" + sessionId)
                .targetCompId("VENUE")
                .firm("FIRM" + sessionId % FIRM_COUNT)
                .username("")
                .passwordHash("")
                .limit());
    }

    private static void writeLogons(EntryWriter writer, int gateway) {
        writer.finishMessage(new RegisterClientEncoder()
                .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .clientId(gateway)
                .incarnation(1)
                .limit());
        writer.startBatch(gateway);
        for (int sessionId = gateway; sessionId < SESSION_COUNT; sessionId += GATEWAY_COUNT) {
            writer.finishRequest(new LogonEncoder()
                    .wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                    .sessionId(sessionId)
                    .logonId(1)
                    .inboundSeqNum(1)
                    .limit());
        }
        writer.finishBatch();
    }
}
