package io.holdfast.control.operator;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.SessionDefinition;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.Requests.NodeRequest;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.BookLevelDecoder;
import io.holdfast.protocol.sbe.CancelOrdersEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.ListBookEncoder;
import io.holdfast.protocol.sbe.ListOrdersEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/** The operator's requests on books, open orders and phases. */
public final class MarketClient {
    /** The symbols of one SetInstrumentPhase, which leave room for its reason in a command. */
    private static final int MAX_SYMBOLS_LENGTH = 3600;

    private static final Duration UNCROSS_TIMEOUT = Duration.ofSeconds(30);

    /** The quantity at each price, best first. */
    public record Book(SequencedMap<Long, Long> bids, SequencedMap<Long, Long> asks) {}

    /** A status Report of an open order, with its session. */
    public record OpenOrder(SessionDefinition session, DirectBuffer report) {
        public ReportDecoder decodeReport() {
            return new ReportDecoder().wrapAndApplyHeader(report, 0, new MessageHeaderDecoder());
        }
    }

    private final OperatorClient client;

    public MarketClient(OperatorClient client) {
        this.client = client;
    }

    /** {@code symbols} is empty for all instruments. An auction with a positive {@code duration} ends by itself. */
    public static DirectBuffer encodeSetPhase(
            InstrumentPhase phase, Duration duration, Collection<String> symbols, String reason) {
        String symbolText = String.join(Messages.SYMBOL_SEPARATOR, symbols);
        if (symbolText.length() > MAX_SYMBOLS_LENGTH) {
            throw new IllegalArgumentException("the symbols have " + symbolText.length()
                    + " characters, and one command takes " + MAX_SYMBOLS_LENGTH + "; use several commands or --all");
        }
        return Requests.encodeMessage((buffer, header) -> new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .phase(phase)
                .durationNs(duration.toNanos())
                .symbols(symbolText)
                .reason(reason)
                .limit());
    }

    /** Throws unless the cluster version under {@code leader} has these requests. */
    public static void requireSupport(NodeStatus leader) {
        leader.requireVersion(ClusterVersion.V5, "this command");
    }

    /** Throws unless each of {@code symbols} is one of {@code instruments}. */
    public static void requireSymbols(List<InstrumentDefinition> instruments, Collection<String> symbols) {
        Set<String> knownSymbols =
                instruments.stream().map(InstrumentDefinition::symbol).collect(Collectors.toSet());
        symbols.forEach(symbol -> requireName("instrument", symbol, knownSymbols.contains(symbol)));
    }

    /** Waits for the uncross of each auction among {@code symbols} that an operator has ended. */
    public void waitForUncross(Set<String> symbols) {
        if (!Polling.waitUntil(
                () -> client.listInstrumentStates().stream()
                        .noneMatch(listed -> listed.awaitsUncross()
                                && symbols.contains(listed.definition().symbol())),
                UNCROSS_TIMEOUT)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the auction's end is committed, and its uncross still waits for overdue cancels or for 'holdfast resume'");
        }
    }

    /** Counts the instruments among {@code symbols} that are in an auction and not halted. */
    public long countAuctions(Set<String> symbols) {
        return client.listInstrumentStates().stream()
                .filter(listed -> listed.auctionKind() != AuctionKind.NONE
                        && !listed.definition().halted())
                .filter(listed -> symbols.contains(listed.definition().symbol()))
                .count();
    }

    public Book readBook(String symbol) {
        return client.callWithLeader(leader -> {
            requireSupport(leader);
            requireSymbols(client.listInstruments(leader.node()), List.of(symbol));
            return readBook(leader.node(), symbol);
        });
    }

    /** Returns the orders by OrderID. */
    public List<OpenOrder> listOrders(OrderSelection selection) {
        return client.callWithLeader(leader -> {
            checkSelection(leader, selection);
            List<DirectBuffer> reports = client.streamItems(
                            leader.node(), cursor -> createListOrders(selection, cursor))
                    .toList();
            // A session may be younger than the first page.
            List<SessionInfo> sessions = client.listSessions(leader.node());
            ReportDecoder decoder = new ReportDecoder();
            SortedMap<Long, OpenOrder> ordersById = new TreeMap<>();
            for (DirectBuffer report : reports) {
                decoder.wrapAndApplyHeader(report, 0, new MessageHeaderDecoder());
                ordersById.put(
                        decoder.orderId(),
                        new OpenOrder(sessions.get(decoder.sessionId()).definition(), report));
            }
            return List.copyOf(ordersById.values());
        });
    }

    /** Returns how many orders it has cancelled. */
    public long cancelOrders(OrderSelection selection, String reason) {
        client.callWithLeader(leader -> checkSelection(leader, selection));
        DirectBuffer command = Requests.encodeMessage((buffer, header) -> new CancelOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .orderId(selection.orderId())
                .firm(selection.firm())
                .senderCompId(selection.senderCompId())
                .symbol(selection.symbol())
                .reason(reason)
                .limit());
        return client.commitCommand(command, "the cancel of the orders");
    }

    private OrderSelection checkSelection(NodeStatus leader, OrderSelection selection) {
        requireSupport(leader);
        if (!selection.symbol().isEmpty()) {
            requireSymbols(client.listInstruments(leader.node()), List.of(selection.symbol()));
        }
        if (!selection.senderCompId().isEmpty()) {
            client.findSession(leader.node(), selection.senderCompId());
        }
        if (!selection.firm().isEmpty()) {
            requireName(
                    "firm",
                    selection.firm(),
                    client.listFirms().stream()
                            .anyMatch(firm -> firm.definition().firm().equals(selection.firm())));
        }
        return selection;
    }

    private static void requireName(String kind, String name, boolean exists) {
        if (!exists) {
            throw new CommandException(CommandException.REFUSED, "there is no " + kind + " '" + name + "'");
        }
    }

    private Book readBook(NodeId leader, String symbol) {
        Book book = new Book(new LinkedHashMap<>(), new LinkedHashMap<>());
        BookLevelDecoder level = new BookLevelDecoder();
        NodeRequest request = createListBook(symbol, 0, Flag.TRUE, 0);
        while (true) {
            OperatorClient.Page page = client.readPage(leader, request);
            for (DirectBuffer item : Messages.splitItems(page.items())) {
                level.wrapAndApplyHeader(item, 0, new MessageHeaderDecoder());
                (level.isBuy() == Flag.TRUE ? book.bids() : book.asks())
                        .merge(
                                level.price(),
                                level.quantity(),
                                (earlier, later) -> level.isContinuation() == Flag.TRUE ? earlier + later : later);
            }
            if (page.nextCursor() == 0) {
                book.bids().values().removeIf(quantity -> quantity == 0);
                book.asks().values().removeIf(quantity -> quantity == 0);
                return book;
            }
            request = createListBook(symbol, page.nextCursor(), level.isBuy(), level.price());
        }
    }

    private static NodeRequest createListBook(String symbol, long cursor, Flag isBuy, long price) {
        return commandId -> Requests.encodeMessage((buffer, header) -> new ListBookEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .isBuy(isBuy)
                .price(price)
                .symbol(symbol)
                .limit());
    }

    private static NodeRequest createListOrders(OrderSelection selection, long cursor) {
        return commandId -> Requests.encodeMessage((buffer, header) -> new ListOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .commandId(commandId)
                .cursor(cursor)
                .orderId(selection.orderId())
                .firm(selection.firm())
                .senderCompId(selection.senderCompId())
                .symbol(selection.symbol())
                .limit());
    }
}
