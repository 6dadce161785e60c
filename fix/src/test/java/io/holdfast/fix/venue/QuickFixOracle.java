package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Frames;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.protocol.sbe.FixVersion;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.FieldException;
import quickfix.FieldNotFound;
import quickfix.IncorrectDataFormat;
import quickfix.IncorrectTagValue;
import quickfix.InvalidMessage;
import quickfix.Message;

/** Encodes stored messages and validates each with the stock QuickFIX/J dictionary of its version. */
final class QuickFixOracle {
    private static final DataDictionary FIX_4_2 = loadDictionary("FIX42.xml");
    private static final DataDictionary FIX_4_4 = loadDictionary("FIX44.xml");
    private static final DataDictionary FIXT_1_1 = loadDictionary("FIXT11.xml");
    private static final DataDictionary FIX_5_0_SP2 = loadDictionary("FIX50SP2.xml");

    private final ReportEncoder encoder = new ReportEncoder();
    private final FixWriter writer = new FixWriter();
    private final UnsafeBuffer output = new UnsafeBuffer(new byte[FixWriter.MAX_ENCODED_LENGTH]);

    /** Returns the valid message as text, or fails the test. An empty {@code originCompId} means no drop copy. */
    String encodeAndValidate(DirectBuffer stored, FixVersion version, String originCompId) {
        SessionHeader header = new SessionHeader(version, "VENUE", "F001S01");
        writer.begin(
                output, 0, header, encoder.getMsgType(stored, 0, version), 2, encoder.getTransactTimeNs(stored, 0));
        encoder.writeFields(writer, stored, 0, version, false, originCompId.isEmpty() ? null : originCompId);
        int length = writer.finish();
        String text = Frames.toText(output, 0, length);
        try {
            byte[] bytes = new byte[length];
            output.getBytes(0, bytes);
            validateMessage(new String(bytes, StandardCharsets.ISO_8859_1), version);
        } catch (InvalidMessage | FieldException | FieldNotFound | IncorrectTagValue | IncorrectDataFormat exception) {
            throw new AssertionError("QuickFIX/J refuses " + text, exception);
        }
        return text;
    }

    private static void validateMessage(String text, FixVersion version)
            throws InvalidMessage, FieldNotFound, IncorrectTagValue, IncorrectDataFormat {
        boolean isFixt = version == FixVersion.FIX_5_0_SP2;
        DataDictionary dictionary = isFixt ? FIX_5_0_SP2 : version == FixVersion.FIX_4_2 ? FIX_4_2 : FIX_4_4;
        dictionary.validate(new Message(text, isFixt ? FIXT_1_1 : dictionary, dictionary, true), isFixt);
    }

    private static DataDictionary loadDictionary(String resource) {
        try {
            return new DataDictionary(resource);
        } catch (ConfigError exception) {
            throw new IllegalStateException("cannot load " + resource, exception);
        }
    }
}
