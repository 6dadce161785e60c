package io.holdfast.systemtests.features;

import io.holdfast.config.FeedEntry;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.ScreenLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.MDEntryType;
import quickfix.field.MDReqID;
import quickfix.field.MDUpdateType;
import quickfix.field.MarketDepth;
import quickfix.field.SubscriptionRequestType;
import quickfix.field.Symbol;
import quickfix.fix44.MarketDataRequest;

/** Stock QuickFIX/J, which subscribes to all levels and trades of one symbol at each Logon. */
final class QuickFixFeedReader extends ApplicationAdapter implements AutoCloseable {
    private static final Pattern TRADE_ID_PATTERN = Pattern.compile("\\|278=(\\d+)");

    private final String symbol;
    private final SocketInitiator initiator;
    private final List<String> messages = new CopyOnWriteArrayList<>();
    private final AtomicInteger logonCount = new AtomicInteger();

    QuickFixFeedReader(FeedEntry feed, TestSession session, String symbol) throws ConfigError {
        this.symbol = symbol;
        SessionID sessionId =
                new SessionID(session.beginString(), session.senderCompId(), session.targetCompId(), "market-data");
        SessionSettings settings = new SessionSettings();
        Map.of(
                        "ConnectionType",
                        "initiator",
                        "SocketConnectHost",
                        feed.host(),
                        "SocketConnectPort",
                        String.valueOf(feed.fixPort()),
                        "HeartBtInt",
                        "30",
                        "ReconnectInterval",
                        "1",
                        "NonStopSession",
                        "Y",
                        "ResetOnLogon",
                        "Y",
                        "LogonTag",
                        "553=" + session.senderCompId(),
                        "LogonTag1",
                        "554=" + session.password())
                .forEach((key, value) -> settings.setString(sessionId, key, value));
        initiator = new SocketInitiator(
                this,
                new MemoryStoreFactory(),
                settings,
                new ScreenLogFactory(false, false, false),
                new DefaultMessageFactory());
        initiator.start();
    }

    /** {@code text} has | for SOH. */
    void waitForMessage(String text) {
        TestCluster.waitUntil(
                "a message has " + text, () -> messages.stream().anyMatch(message -> message.contains(text)));
    }

    List<Long> listTradeIds() {
        return TRADE_ID_PATTERN
                .matcher(String.join("", messages))
                .results()
                .map(match -> Long.parseLong(match.group(1)))
                .toList();
    }

    List<String> listMessages() {
        return List.copyOf(messages);
    }

    int getLogonCount() {
        return logonCount.get();
    }

    @Override
    public void onLogon(SessionID sessionId) {
        logonCount.incrementAndGet();
        MarketDataRequest request =
                new MarketDataRequest(new MDReqID("book"), new SubscriptionRequestType('1'), new MarketDepth(0));
        request.set(new MDUpdateType(MDUpdateType.INCREMENTAL_REFRESH));
        for (char entryType :
                List.of(MDEntryType.BID, MDEntryType.OFFER, MDEntryType.TRADE, MDEntryType.OPENING_PRICE)) {
            MarketDataRequest.NoMDEntryTypes entry = new MarketDataRequest.NoMDEntryTypes();
            entry.set(new MDEntryType(entryType));
            request.addGroup(entry);
        }
        MarketDataRequest.NoRelatedSym instrument = new MarketDataRequest.NoRelatedSym();
        instrument.set(new Symbol(symbol));
        request.addGroup(instrument);
        Session.lookupSession(sessionId).send(request);
    }

    @Override
    public void fromApp(Message message, SessionID sessionId) {
        messages.add(message.toString().replace('\1', '|'));
    }

    @Override
    public void close() {
        initiator.stop(true);
    }
}
