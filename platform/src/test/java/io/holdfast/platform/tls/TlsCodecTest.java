package io.holdfast.platform.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server's codec, and a TLS 1.3 client that sends KeyUpdate messages. */
final class TlsCodecTest {
    private final SSLContext context = TestCertificates.createTrustedContext("TLSv1.3");
    private final SSLEngine client = context.createSSLEngine();
    private final TlsCodec codec = new TlsCodec(context, false, false, new TlsBuffers.Pool());
    private final TlsBuffers buffers = codec.acquireBuffers();
    private final UnsafeBuffer plaintext = new UnsafeBuffer(new byte[1]);

    @BeforeEach
    void completeHandshake() throws SSLException {
        client.setUseClientMode(true);
        client.beginHandshake();
        while (codec.advanceHandshake() != TlsCodec.HandshakeResult.FINISHED) {
            switch (client.getHandshakeStatus()) {
                case NEED_TASK -> client.getDelegatedTask().run();
                case NEED_WRAP -> sendRecord(0);
                default -> receiveRecord();
            }
        }
    }

    @Test
    void refusesKeyUpdatesWhoseRepliesAreNeverWritten() {
        assertThatThrownBy(() -> sendKeyUpdates(1000))
                .isInstanceOf(SSLException.class)
                .hasMessageContaining("records without data");
    }

    @Test
    void acceptsAnyNumberOfKeyUpdatesBetweenWrites() throws SSLException {
        for (int round = 0; round < 100; round++) {
            sendKeyUpdates(10);
            do {
                while (codec.hasOutput()) {
                    receiveRecord();
                }
            } while (codec.encrypt(plaintext, 0, 1) == 0);
        }
    }

    /** One byte of data follows each. */
    private void sendKeyUpdates(int updateCount) throws SSLException {
        for (int i = 0; i < updateCount; i++) {
            client.beginHandshake();
            for (int length = 0; length <= 1; length++) {
                sendRecord(length);
                assertThat(codec.decrypt(plaintext, 0, 1)).isEqualTo(length);
            }
        }
    }

    private void sendRecord(int length) throws SSLException {
        client.wrap(ByteBuffer.allocate(length), buffers.cipherInput.compact());
        buffers.cipherInput.flip();
    }

    private void receiveRecord() throws SSLException {
        client.unwrap(buffers.cipherOutput.flip(), ByteBuffer.allocate(TlsBuffers.MAX_RECORD_BYTES));
        buffers.cipherOutput.compact();
    }
}
