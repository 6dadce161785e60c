package io.holdfast.protocol;

import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** An instrument's ISIN (ISO 6166), currency (ISO 4217) and market identifier code (ISO 10383). Each is empty if it has none. */
public record InstrumentIdentifiers(String isin, String currency, String mic) {
    public static final InstrumentIdentifiers NONE = new InstrumentIdentifiers("", "", "");

    /** FIX's Symbol(55) of a request that names its instrument by SecurityID(48). */
    public static final String NO_SYMBOL = "[N/A]";

    public static final int ISIN_LENGTH = DefineInstrumentDecoder.isinLength();
    public static final int CURRENCY_LENGTH = DefineInstrumentDecoder.currencyLength();
    public static final int MIC_LENGTH = DefineInstrumentDecoder.micLength();

    // The binary form pads each with zeros.
    public static final int CURRENCY_OFFSET = 12;
    public static final int MIC_OFFSET = 16;
    public static final int ENCODED_LENGTH = 20;

    private static final Pattern ISIN_PATTERN = Pattern.compile("[A-Z]{2}[A-Z0-9]{9}[0-9]");

    public static InstrumentIdentifiers decodeFields(DefineInstrumentDecoder definition) {
        return new InstrumentIdentifiers(definition.isin(), definition.currency(), definition.mic());
    }

    /** Reads the result of {@link #encodeBytes}. */
    public static InstrumentIdentifiers decodeBytes(byte[] bytes) {
        return new InstrumentIdentifiers(
                decodeText(bytes, 0, ISIN_LENGTH),
                decodeText(bytes, CURRENCY_OFFSET, CURRENCY_LENGTH),
                decodeText(bytes, MIC_OFFSET, MIC_LENGTH));
    }

    /** Checks the form and the check digit, which is that of the Luhn algorithm over the letters' numbers and the digits. */
    public static boolean isValidIsin(String text) {
        if (!ISIN_PATTERN.matcher(text).matches()) {
            return false;
        }
        StringBuilder digits = new StringBuilder();
        text.chars().forEach(character -> digits.append(Character.digit(character, Character.MAX_RADIX)));
        digits.reverse();
        int sum = 0;
        for (int index = 0; index < digits.length(); index++) {
            int value = (digits.charAt(index) - '0') << (index % 2);
            sum += value / 10 + value % 10;
        }
        return sum % 10 == 0;
    }

    public void encodeFields(DefineInstrumentEncoder encoder) {
        encoder.isin(isin).currency(currency).mic(mic);
    }

    public byte[] encodeBytes() {
        return ByteBuffer.allocate(ENCODED_LENGTH)
                .put(0, isin.getBytes(StandardCharsets.US_ASCII))
                .put(CURRENCY_OFFSET, currency.getBytes(StandardCharsets.US_ASCII))
                .put(MIC_OFFSET, mic.getBytes(StandardCharsets.US_ASCII))
                .array();
    }

    /** An instrument without an ISIN whose symbol is one has that ISIN. */
    public InstrumentIdentifiers withDefaultIsin(String symbol) {
        return isin.isEmpty() && isValidIsin(symbol) ? new InstrumentIdentifiers(symbol, currency, mic) : this;
    }

    private static String decodeText(byte[] bytes, int offset, int maxLength) {
        return new String(bytes, offset, maxLength, StandardCharsets.US_ASCII).replace("\0", "");
    }
}
