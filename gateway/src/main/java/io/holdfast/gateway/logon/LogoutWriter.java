package io.holdfast.gateway.logon;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.session.SessionEntry;

/** Tells an authenticated broker why its Logon is refused. */
final class LogoutWriter {
    private final FixWriter writer = new FixWriter();

    /** Writes the Logout at once. A socket that has taken all earlier output has room for it. */
    void writeLogout(BrokerSocket socket, SessionEntry entry, long seqNum, String text, long epochNs) {
        OutputQueue output = new OutputQueue(socket, 0);
        ByteQueue queue = output.getMessages();
        int offset = queue.reserve(FixWriter.MAX_ENCODED_LENGTH);
        writer.begin(
                queue.getBuffer(),
                offset,
                entry.createIdentity().getOutboundHeader(),
                MsgTypes.LOGOUT,
                seqNum,
                epochNs);
        writer.putText(Tags.TEXT, text);
        queue.commit(writer.finish());
        output.flush(0, Long.MAX_VALUE, 0);
    }
}
