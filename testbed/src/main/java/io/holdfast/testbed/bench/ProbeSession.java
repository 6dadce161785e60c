package io.holdfast.testbed.bench;

import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.TlsSettings;
import io.holdfast.control.CommandException;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import io.holdfast.testbed.TemporaryCluster;
import java.util.function.UnaryOperator;
import javax.net.SocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * A broker beside the load, with a firm and a symbol of its own, whose methods return when the last answer has arrived.
 * All its orders buy at one price, so they form one deep level. An unexpected answer is a {@link CommandException}.
 */
final class ProbeSession implements AutoCloseable {
    static final char CANCELED = '4';
    static final char EXPIRED = 'C';

    private static final char NEW = '0';
    private static final char ORDER_STATUS = 'I';
    private static final char BUY = '1';
    private static final char LIMIT = '2';
    private static final char ALL_ORDERS = '7';
    private static final int HEARTBEAT_SECONDS = 120;
    private static final int ORDER_WINDOW = 256;

    private final TemporaryCluster cluster;
    private final NodeId gateway;
    private final String name;
    private final Secret password;
    private final SessionHeader header;
    private final SocketFactory socketFactory;
    private @Nullable BlockingFixSocket socket;
    private long nextClOrdId = 1;
    private long lastReceivedSeqNum;

    /** Defines the session, with cancel-on-disconnect, and its symbol. */
    ProbeSession(TemporaryCluster cluster, NodeId gateway) {
        this(cluster, gateway, session -> session);
    }

    ProbeSession(TemporaryCluster cluster, NodeId gateway, UnaryOperator<SessionDefinition> policy) {
        this.cluster = cluster;
        this.gateway = gateway;
        TlsSettings tls = cluster.getNodes().getConfig().fixTls();
        socketFactory =
                tls == null ? SocketFactory.getDefault() : tls.createContext().getSocketFactory();
        ExtraBroker identity = ExtraBroker.defineBroker(cluster, policy);
        name = identity.getName();
        password = identity.password();
        header = new SessionHeader(
                identity.session().fixVersion(), name, identity.session().targetCompId());
    }

    /** Connects and logs on with a sequence reset. */
    void logOn() {
        socket = new BlockingFixSocket(cluster.getNodes().getConfig(), socketFactory, gateway, header);
        socket.sendLogon(HEARTBEAT_SECONDS, name, password);
        expectMessage(MsgTypes.LOGON);
    }

    void logOut() {
        getSocket().beginMessage(MsgTypes.LOGOUT);
        getSocket().finishMessage();
        expectMessage(MsgTypes.LOGOUT);
        close();
    }

    /** Places day orders, and returns the ClOrdID of the first. The others follow it. */
    long placeOrders(int orderCount) {
        long firstClOrdId = nextClOrdId;
        for (int placedCount = 0; placedCount < orderCount; placedCount += ORDER_WINDOW) {
            int batchCount = Math.min(ORDER_WINDOW, orderCount - placedCount);
            for (int index = 0; index < batchCount; index++) {
                FixWriter writer = beginRequest(MsgTypes.NEW_ORDER_SINGLE);
                writer.putLong(Tags.ORDER_QTY, 1);
                writer.putChar(Tags.ORD_TYPE, LIMIT);
                writer.putPrice(Tags.PRICE, Messages.PRICE_SCALE);
                getSocket().finishMessage();
            }
            expectReports(NEW, batchCount);
        }
        return firstClOrdId;
    }

    void cancelOrder(long clOrdId) {
        beginRequest(MsgTypes.ORDER_CANCEL_REQUEST).putLong(Tags.ORIG_CL_ORD_ID, clOrdId);
        getSocket().finishMessage();
        expectReports(CANCELED, 1);
    }

    void requestStatus(long clOrdId) {
        beginOrderMessage(MsgTypes.ORDER_STATUS_REQUEST, clOrdId);
        getSocket().finishMessage();
        expectReports(ORDER_STATUS, 1);
    }

    void cancelAllOrders(int openOrderCount) {
        FixWriter writer = getSocket().beginMessage(MsgTypes.ORDER_MASS_CANCEL_REQUEST);
        writer.putLong(Tags.CL_ORD_ID, nextClOrdId++);
        writer.putChar(Tags.MASS_CANCEL_REQUEST_TYPE, ALL_ORDERS);
        writer.putTimestamp(Tags.TRANSACT_TIME, BlockingFixSocket.getEpochNs());
        getSocket().finishMessage();
        expectReports(CANCELED, openOrderCount);
    }

    /** Fetches up to {@code messageCount} of the last messages again, and checks that none is skipped. */
    void requestResend(long messageCount) {
        long endSeqNum = lastReceivedSeqNum;
        long seqNum = Math.max(1, endSeqNum - messageCount + 1);
        FixWriter writer = getSocket().beginMessage(MsgTypes.RESEND_REQUEST);
        writer.putLong(Tags.BEGIN_SEQ_NO, seqNum);
        writer.putLong(Tags.END_SEQ_NO, endSeqNum);
        getSocket().finishMessage();
        while (seqNum <= endSeqNum) {
            FixMessage message = readMessage();
            if (message.getLong(Tags.MSG_SEQ_NUM) != seqNum) {
                throw createMismatch(message, "the resent message " + seqNum);
            }
            seqNum = message.getMsgType() == MsgTypes.SEQUENCE_RESET ? message.getLong(Tags.NEW_SEQ_NO) : seqNum + 1;
        }
    }

    void expectReports(char execType, int reportCount) {
        for (int count = 0; count < reportCount; count++) {
            FixMessage report = expectMessage(MsgTypes.EXECUTION_REPORT);
            if (report.getChar(Tags.EXEC_TYPE) != execType) {
                throw createMismatch(report, "ExecType " + execType);
            }
        }
    }

    /** Returns how many of the session's reports the cluster holds undelivered. */
    long getBacklogCount() {
        return cluster.getNodes().getClient().findSession(name).backlogCount();
    }

    @Override
    public void close() {
        if (socket != null) {
            socket.close();
            socket = null;
        }
    }

    private FixWriter beginRequest(int msgType) {
        FixWriter writer = beginOrderMessage(msgType, nextClOrdId++);
        writer.putTimestamp(Tags.TRANSACT_TIME, BlockingFixSocket.getEpochNs());
        return writer;
    }

    private FixWriter beginOrderMessage(int msgType, long clOrdId) {
        FixWriter writer = getSocket().beginMessage(msgType);
        writer.putLong(Tags.CL_ORD_ID, clOrdId);
        writer.putText(Tags.SYMBOL, name);
        writer.putChar(Tags.SIDE, BUY);
        return writer;
    }

    private FixMessage expectMessage(int msgType) {
        FixMessage message = readMessage();
        if (message.getMsgType() != msgType) {
            throw createMismatch(message, "another MsgType");
        }
        return message;
    }

    /** A mass cancel's own report may come before or after its cancels, so it is skipped like a new Heartbeat or an answered TestRequest. */
    FixMessage readMessage() {
        FixMessage message;
        do {
            message = getSocket().readMessage();
            if (message.getFlag(Tags.POSS_DUP_FLAG)) {
                break;
            }
            lastReceivedSeqNum = message.getLong(Tags.MSG_SEQ_NUM);
            if (message.getMsgType() == MsgTypes.TEST_REQUEST) {
                getSocket()
                        .beginMessage(MsgTypes.HEARTBEAT)
                        .putText(Tags.TEST_REQ_ID, message.getString(Tags.TEST_REQ_ID));
                getSocket().finishMessage();
            }
        } while (message.getMsgType() == MsgTypes.HEARTBEAT
                || message.getMsgType() == MsgTypes.TEST_REQUEST
                || message.getMsgType() == MsgTypes.ORDER_MASS_CANCEL_REPORT);
        return message;
    }

    private CommandException createMismatch(FixMessage message, String expected) {
        return new CommandException("%s expected %s, and got 35=%s 34=%s 58=%s"
                .formatted(
                        name,
                        expected,
                        message.getString(Tags.MSG_TYPE),
                        message.getString(Tags.MSG_SEQ_NUM),
                        message.getString(Tags.TEXT)));
    }

    private BlockingFixSocket getSocket() {
        if (socket == null) {
            throw new IllegalStateException(name + " is not logged on");
        }
        return socket;
    }
}
