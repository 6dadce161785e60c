package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.FixVersion;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.SocketFactory;

/** A session that enters orders into auctions, and then reads exactly one whole fill or cancel of each. Anything else is a {@link CommandException}. */
final class AuctionBroker implements AutoCloseable {
    private static final int HEARTBEAT_SECONDS = 120;
    private static final int ORDER_WINDOW = 32;
    private static final int QUANTITY = 100;

    record Order(int symbolIndex, boolean isBuy, long price) {}

    /** Is called on the broker's thread. */
    interface FillListener {
        void onFill(Order order, long price, long tradeId);
    }

    private final List<String> symbols;
    private final BlockingFixSocket socket;
    private long firstClOrdId;
    private List<Order> orders = List.of();

    AuctionBroker(ClusterConfig config, SocketFactory socketFactory, BrokerEntry broker, List<String> symbols) {
        this.symbols = symbols;
        socket = new BlockingFixSocket(
                config,
                socketFactory,
                NodeId.ofGateway(broker.findPrimaryIndex(config.gateways()).orElseThrow()),
                new SessionHeader(FixVersion.FIX_4_4, broker.senderCompId(), broker.targetCompId()));
        socket.sendLogon(HEARTBEAT_SECONDS, broker.username(), broker.password());
        expectMessage(MsgTypes.LOGON);
    }

    void placeOrders(List<Order> newOrders) {
        firstClOrdId += orders.size();
        orders = newOrders;
        for (int index = 0; index < orders.size(); index += ORDER_WINDOW) {
            int endIndex = Math.min(orders.size(), index + ORDER_WINDOW);
            IntStream.range(index, endIndex).forEach(this::sendOrder);
            IntStream.range(index, endIndex).forEach(_ -> expectReport('0'));
        }
    }

    void readFills(FillListener listener) {
        BitSet filledIndexes = new BitSet();
        for (int count = 0; count < orders.size(); count++) {
            FixMessage fill = expectReport('F');
            int index = (int) (fill.getLong(Tags.CL_ORD_ID) - firstClOrdId);
            if (index < 0 || filledIndexes.get(index) || fill.getQuantity(Tags.LAST_QTY) != QUANTITY) {
                throw new CommandException("the fill " + fill.getString(Tags.EXEC_ID)
                        + " is a repeat, or has another quantity than " + QUANTITY);
            }
            filledIndexes.set(index);
            listener.onFill(orders.get(index), fill.getPrice(Tags.LAST_PX), fill.getLong(Tags.SECONDARY_EXEC_ID));
        }
    }

    void readCancels() {
        orders.forEach(_ -> expectReport('4'));
    }

    @Override
    public void close() {
        socket.close();
    }

    private void sendOrder(int index) {
        Order order = orders.get(index);
        FixWriter writer = socket.beginMessage(MsgTypes.NEW_ORDER_SINGLE);
        writer.putLong(Tags.CL_ORD_ID, firstClOrdId + index);
        writer.putText(Tags.SYMBOL, symbols.get(order.symbolIndex()));
        writer.putChar(Tags.SIDE, order.isBuy() ? '1' : '2');
        writer.putTimestamp(Tags.TRANSACT_TIME, BlockingFixSocket.getEpochNs());
        writer.putLong(Tags.ORDER_QTY, QUANTITY);
        writer.putChar(Tags.ORD_TYPE, '2');
        writer.putPrice(Tags.PRICE, order.price());
        socket.finishMessage();
    }

    private FixMessage expectReport(char execType) {
        FixMessage report = expectMessage(MsgTypes.EXECUTION_REPORT);
        if (report.getChar(Tags.EXEC_TYPE) != execType) {
            throw new CommandException("expected ExecType " + execType + ", got " + report.getChar(Tags.EXEC_TYPE)
                    + ": " + report.getString(Tags.TEXT));
        }
        return report;
    }

    private FixMessage expectMessage(int msgType) {
        FixMessage message = socket.readMessage();
        while (message.getMsgType() == MsgTypes.HEARTBEAT || message.getMsgType() == MsgTypes.TEST_REQUEST) {
            message = socket.readMessage();
        }
        if (message.getMsgType() != msgType) {
            throw new CommandException(
                    "unexpected MsgType " + message.getString(Tags.MSG_TYPE) + ": " + message.getString(Tags.TEXT));
        }
        return message;
    }
}
