package io.holdfast.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** Stock QuickFIX/J with its dictionary validation, which builds the books of each MarketDataRequest. */
final class QuickFixSubscriber extends ApplicationAdapter implements AutoCloseable {
    /** {@code entryType} is MDEntryType(269). */
    record Level(String symbol, char entryType, long price) {}

    private final SessionID sessionId;
    private final String password;
    private final SocketInitiator initiator;
    private final List<String> messages = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private final Map<String, Map<Level, Long>> levelsByRequestId = new HashMap<>();
    private final Map<String, List<Trade>> tradesByRequestId = new HashMap<>();

    QuickFixSubscriber(FeedEntry feed, int sessionIndex, String password, boolean resetsOnLogon) throws ConfigError {
        this.password = password;
        FixVersion version = TestLog.FIX_VERSIONS.get(sessionIndex % TestLog.FIX_VERSIONS.size());
        String beginString = Map.of(
                        FixVersion.FIX_4_2,
                        "FIX.4.2",
                        FixVersion.FIX_4_4,
                        "FIX.4.4",
                        FixVersion.FIX_5_0_SP2,
                        "FIXT.1.1")
                .get(version);
        sessionId = new SessionID(
                beginString,
                TestLog.getSenderCompId(sessionIndex),
                "VENUE",
                UUID.randomUUID().toString());
        SessionSettings settings = new SessionSettings();
        settings.setString(sessionId, "ConnectionType", "initiator");
        settings.setString(sessionId, "SocketConnectHost", feed.host());
        settings.setLong(sessionId, "SocketConnectPort", feed.fixPort());
        settings.setLong(sessionId, "HeartBtInt", 30);
        settings.setLong(sessionId, "ReconnectInterval", 1);
        settings.setBool(sessionId, "NonStopSession", true);
        settings.setBool(sessionId, "ResetOnLogon", resetsOnLogon);
        settings.setString(sessionId, "DefaultApplVerID", "FIX.5.0SP2");
        initiator = new SocketInitiator(
                this,
                new MemoryStoreFactory(),
                settings,
                new ScreenLogFactory(false, false, false),
                new DefaultMessageFactory());
        initiator.start();
    }

    /** {@code entryTypes} has one character for each MDEntryType(269). */
    static Message createRequest(
            String requestId, char requestType, int depth, String entryTypes, List<String> symbols) {
        Message request = new Message();
        request.getHeader().setString(35, "V");
        request.setString(262, requestId);
        request.setChar(263, requestType);
        request.setInt(264, depth);
        request.setInt(265, 1);
        entryTypes.chars().forEach(entryType -> addEntry(request, 267, 269, Character.toString(entryType)));
        symbols.forEach(symbol -> addEntry(request, 146, 55, symbol));
        return request;
    }

    Session getSession() {
        return Session.lookupSession(sessionId);
    }

    void sendMessage(Message message) {
        assertThat(getSession().send(message)).isTrue();
    }

    /** Returns the received messages of one type, with | for SOH. */
    synchronized List<String> listMessages(String msgType) {
        assertThat(problems).isEmpty();
        return messages.stream()
                .filter(message -> message.contains("|35=" + msgType + "|"))
                .toList();
    }

    synchronized Map<Level, Long> getLevels(String requestId) {
        assertThat(problems).isEmpty();
        return Map.copyOf(levelsByRequestId.getOrDefault(requestId, Map.of()));
    }

    synchronized List<Trade> listTrades(String requestId) {
        return tradesByRequestId.getOrDefault(requestId, List.of()).stream()
                .sorted(Comparator.comparingLong(Trade::tradeId))
                .toList();
    }

    @Override
    public synchronized void toAdmin(Message message, SessionID id) {
        String msgType = message.getHeader().getOptionalString(35).orElseThrow();
        if (msgType.equals("A")) {
            message.setString(553, id.getSenderCompID());
            message.setString(554, password);
        } else if (msgType.equals("3")) {
            problems.add("QuickFIX/J has sent " + message);
        }
    }

    @Override
    public synchronized void fromAdmin(Message message, SessionID id) {
        messages.add(message.toString().replace('\1', '|'));
    }

    @Override
    public synchronized void fromApp(Message message, SessionID id) throws FieldNotFound {
        fromAdmin(message, id);
        for (Group entry : message.getGroups(268)) {
            applyEntry(message.getString(262), (entry.isSetField(55) ? entry : message).getString(55), entry);
        }
        if (message.isSetField(268)
                && isCrossed(levelsByRequestId
                        .getOrDefault(message.getString(262), Map.of())
                        .keySet())) {
            problems.add("a book is crossed after " + message);
        }
    }

    @Override
    public void close() {
        initiator.stop(true);
        assertThat(problems).isEmpty();
    }

    private void applyEntry(String requestId, String symbol, Group entry) throws FieldNotFound {
        long price = entry.getDecimal(270).movePointRight(8).longValueExact();
        long quantity = entry.getDecimal(271).longValueExact();
        if (entry.getChar(269) == '2') {
            tradesByRequestId
                    .computeIfAbsent(requestId, _ -> new ArrayList<>())
                    .add(new Trade(Long.parseLong(entry.getString(278)), price, quantity));
            return;
        }
        Map<Level, Long> levels = levelsByRequestId.computeIfAbsent(requestId, _ -> new HashMap<>());
        Level level = new Level(symbol, entry.getChar(269), price);
        char action = entry.isSetField(279) ? entry.getChar(279) : '0';
        Long previousQuantity = action == '2' ? levels.remove(level) : levels.put(level, quantity);
        if ((previousQuantity == null) != (action == '0')) {
            problems.add("MDUpdateAction " + action + " for " + level + ", which had the quantity " + previousQuantity);
        }
    }

    private static boolean isCrossed(Set<Level> levels) {
        Map<String, Long> bestBids = levels.stream()
                .filter(level -> level.entryType == '0')
                .collect(Collectors.toMap(Level::symbol, Level::price, Math::max));
        return levels.stream()
                .anyMatch(level -> level.entryType == '1' && level.price <= bestBids.getOrDefault(level.symbol, 0L));
    }

    private static void addEntry(Message message, int countTag, int tag, String value) {
        Group entry = new Group(countTag, tag);
        entry.setString(tag, value);
        message.addGroup(entry);
    }
}
