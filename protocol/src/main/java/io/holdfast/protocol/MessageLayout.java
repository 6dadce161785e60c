package io.holdfast.protocol;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/**
 * Checks that a decoder stays inside a message of any schema version. The layout is read from the generated decoder, so
 * a field that is added to the schema cannot invalidate an earlier message.
 */
public final class MessageLayout {
    public static final int MALFORMED = -1;

    private static final Map<String, Integer> MAX_DATA_LENGTHS = Map.of(
            "clOrdId",
            Messages.MAX_CL_ORD_ID_LENGTH,
            "origClOrdId",
            Messages.MAX_CL_ORD_ID_LENGTH,
            "symbol",
            Messages.MAX_SYMBOL_LENGTH,
            "account",
            Messages.MAX_ACCOUNT_LENGTH,
            "attributes",
            Messages.MAX_ATTRIBUTES_LENGTH,
            "request",
            Messages.MAX_REQUEST_LENGTH,
            "body",
            Messages.MAX_REQUEST_LENGTH);

    private record DataField(int sinceVersion, int prefixSize, int maxLength) {}

    private final int templateId;
    private final int[] blockLengthsByVersion = new int[ClusterVersion.LATEST + 1];
    private final DataField[] dataFields;

    /** The IDs of the message's data fields must rise in the order of the fields. */
    public MessageLayout(Class<?> decoderClass) {
        try {
            templateId = decoderClass.getField("TEMPLATE_ID").getInt(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("decoderClass " + decoderClass + " has no TEMPLATE_ID", e);
        }
        for (String name : listFields(decoderClass, "EncodingOffset")) {
            int end = getProperty(decoderClass, name + "EncodingOffset")
                    + getProperty(decoderClass, name + "EncodingLength");
            for (int version = getProperty(decoderClass, name + "SinceVersion");
                    version <= ClusterVersion.LATEST;
                    version++) {
                blockLengthsByVersion[version] = Math.max(blockLengthsByVersion[version], end);
            }
        }
        dataFields = listFields(decoderClass, "HeaderLength").stream()
                .sorted(Comparator.comparingInt(name -> getProperty(decoderClass, name + "Id")))
                .map(name -> new DataField(
                        getProperty(decoderClass, name + "SinceVersion"),
                        getProperty(decoderClass, name + "HeaderLength"),
                        MAX_DATA_LENGTHS.getOrDefault(name, Integer.MAX_VALUE)))
                .toArray(DataField[]::new);
    }

    public int getTemplateId() {
        return templateId;
    }

    /**
     * Returns the length of the header and the fields that this build knows, or {@link #MALFORMED} if they do not fit
     * in {@code length}, which must cover a header.
     */
    public int measureMessage(DirectBuffer buffer, int offset, int length) {
        int version = Math.min(Messages.getSchemaVersion(buffer, offset), ClusterVersion.LATEST);
        int blockLength = buffer.getChar(offset + MessageHeaderDecoder.blockLengthEncodingOffset(), LITTLE_ENDIAN);
        int position = HEADER_LENGTH + blockLength;
        if (blockLength < blockLengthsByVersion[version] || position > length) {
            return MALFORMED;
        }
        for (DataField field : dataFields) {
            if (field.sinceVersion() > version) {
                break;
            }
            int remainingLength = length - position - field.prefixSize();
            int dataLength =
                    remainingLength < 0 ? MALFORMED : readLength(buffer, offset + position, field.prefixSize());
            if (dataLength < 0 || dataLength > Math.min(remainingLength, field.maxLength())) {
                return MALFORMED;
            }
            position += field.prefixSize() + dataLength;
        }
        return position;
    }

    private static int readLength(DirectBuffer buffer, int offset, int prefixSize) {
        return switch (prefixSize) {
            case Byte.BYTES -> Byte.toUnsignedInt(buffer.getByte(offset));
            case Character.BYTES -> buffer.getChar(offset, LITTLE_ENDIAN);
            default -> buffer.getInt(offset, LITTLE_ENDIAN);
        };
    }

    private static List<String> listFields(Class<?> decoderClass, String methodSuffix) {
        return Arrays.stream(decoderClass.getMethods())
                .map(Method::getName)
                .filter(name -> name.endsWith(methodSuffix))
                .map(name -> name.substring(0, name.length() - methodSuffix.length()))
                .toList();
    }

    private static int getProperty(Class<?> decoderClass, String methodName) {
        try {
            return (int) decoderClass.getMethod(methodName).invoke(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("decoderClass " + decoderClass + " has no method " + methodName, e);
        }
    }
}
