package io.holdfast.loadgen.mock;

import java.util.LinkedHashMap;
import java.util.Map;

/** A mutable FIX message, encoded and parsed without the product's codec. */
public final class Message {
    private static final String SOH = "\u0001";

    private final Map<Integer, String> fields = new LinkedHashMap<>();

    public static Message ofType(String msgType) {
        return new Message().set(35, msgType);
    }

    static Message parseText(String text) {
        Message message = new Message();
        for (String field : text.split(SOH, 0)) {
            int separator = field.indexOf('=');
            message.set(Integer.parseInt(field.substring(0, separator)), field.substring(separator + 1));
        }
        return message;
    }

    /** Sets a field, or removes it if {@code value} is null. */
    public Message set(int tag, Object value) {
        fields.compute(tag, (_, _) -> value == null ? null : value.toString());
        return this;
    }

    public String get(int tag) {
        return fields.get(tag);
    }

    public int getInt(int tag) {
        return Integer.parseInt(fields.getOrDefault(tag, "0"));
    }

    public boolean has(int tag, String value) {
        return value.equals(fields.get(tag));
    }

    public Message copy() {
        Message copy = new Message();
        copy.fields.putAll(fields);
        return copy;
    }

    String encodeText(String targetCompId, int seqNum, boolean isPossDup) {
        Message ordered = ofType(get(35)).set(49, "VENUE").set(56, targetCompId).set(34, seqNum);
        ordered.set(52, "20270101-00:00:00.000")
                .set(43, isPossDup ? "Y" : null)
                .set(97, get(97))
                .set(57, get(57));
        ordered.fields.putAll(fields);
        StringBuilder body = new StringBuilder();
        ordered.fields.forEach(
                (tag, value) -> body.append(tag).append('=').append(value).append(SOH));
        String text = "8=FIX.4.4" + SOH + "9=" + body.length() + SOH + body;
        return text + "10=%03d".formatted(text.chars().sum() % 256) + SOH;
    }
}
