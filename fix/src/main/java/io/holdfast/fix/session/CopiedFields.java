package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Values of an inbound message that its answer echoes. They outlive the input buffer. */
final class CopiedFields {
    private final List<Field> fields = new ArrayList<>(0);

    private record Field(int tag, DirectBuffer value) {}

    /** Adds nothing if {@code source} lacks {@code sourceTag}. Returns this object. */
    CopiedFields addField(FixMessage source, int sourceTag, int targetTag) {
        if (source.getLength(sourceTag) > 0) {
            byte[] value = new byte[source.getLength(sourceTag)];
            source.getBuffer().getBytes(source.getOffset(sourceTag), value);
            fields.add(new Field(targetTag, new UnsafeBuffer(value)));
        }
        return this;
    }

    int countBytes() {
        return fields.stream().mapToInt(field -> field.value().capacity()).sum();
    }

    void writeFields(FixWriter writer) {
        for (Field field : fields) {
            writer.putBytes(field.tag(), field.value(), 0, field.value().capacity());
        }
    }
}
