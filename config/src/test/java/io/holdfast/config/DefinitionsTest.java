package io.holdfast.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DefinitionsTest {
    private static final int OFFSET = 7;
    private static final String LONGEST_NAME = "N".repeat(SessionDefinition.MAX_NAME_LENGTH);

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[OFFSET + SessionDefinition.MAX_ENCODED_LENGTH]);
    private final PasswordHash hash = PasswordHash.hashPassword("password", new Random(1));
    private final SessionDefinition session = new SessionDefinition(
            LONGEST_NAME,
            "T" + LONGEST_NAME.substring(1),
            "F" + LONGEST_NAME.substring(1),
            "U" + LONGEST_NAME.substring(1),
            hash,
            FixVersion.FIX_4_2,
            false,
            true,
            false,
            true,
            SelfTradePolicy.CANCEL_BOTH,
            new SessionLimits(1, 2, 3, 4, 5),
            /* statusMessages= */ false);

    @Test
    void decodesEncodedSession() {
        session.encodeFileRow(buffer, OFFSET);
        assertThat(SessionDefinition.decodeMessage(buffer, OFFSET)).isEqualTo(session);
    }

    @Test
    void decodesEncodedInstrument() {
        InstrumentDefinition instrument = new InstrumentDefinition("S".repeat(32), 1, 2, 3, 4, 5, true, PriceBand.NONE);
        assertThat(instrument.encodeFileRow(buffer, OFFSET)).isLessThan(InstrumentDefinition.MAX_ENCODED_LENGTH);
        assertThat(InstrumentDefinition.decodeMessage(buffer, OFFSET)).isEqualTo(instrument);
    }

    @Test
    void derivesFingerprintFromRowContentOnly() {
        session.encodeFileRow(buffer, OFFSET);
        long fingerprint = readFingerprint(OFFSET);
        session.encodeFileRow(buffer, 0);
        assertThat(readFingerprint(0)).isEqualTo(fingerprint).isNotZero();
        session.withAccess(true, hash).encodeFileRow(buffer, 0);
        assertThat(readFingerprint(0)).isNotEqualTo(fingerprint);
        session.encodeCommand(buffer, 0);
        assertThat(readFingerprint(0)).isZero();
    }

    @Test
    void verifiesOnlyTheHashedPassword() {
        PasswordHash parsedHash = PasswordHash.parseHash(hash.toText());
        assertThat(parsedHash.verifyPassword("password")).isTrue();
        assertThat(parsedHash.verifyPassword("passworD")).isFalse();
        assertThat(parsedHash.verifyPassword("")).isFalse();
        assertThat(PasswordHash.hashPassword("password", new Random(2))).isNotEqualTo(hash);
    }

    @Test
    void closesAtLocalTimeAcrossDaylightSavingChange() {
        TradingDay day = new TradingDay(LocalTime.of(17, 0), ZoneId.of("Europe/London"));
        long winterCloseNs = parseTimeNs("2027-03-27T17:00:00Z");
        assertThat(day.getNextCloseNs(winterCloseNs - 1)).isEqualTo(winterCloseNs);
        assertThat(day.getNextCloseNs(winterCloseNs)).isEqualTo(parseTimeNs("2027-03-28T16:00:00Z"));
    }

    @Test
    void anchorsAreTheClosesThatDoNotRepeatTheDayBefore() {
        // 01:30 is skipped on 28 March, and occurs twice on 31 October.
        TradingDay day = new TradingDay(LocalTime.of(1, 30), ZoneId.of("Europe/London"));
        assertThat(day.listCloseAnchorsNs(parseTimeNs("2027-01-04T12:00:00Z"), 3))
                .containsExactly(
                        parseTimeNs("2027-01-05T01:30:00Z"),
                        parseTimeNs("2027-03-29T00:30:00Z"),
                        parseTimeNs("2027-11-01T01:30:00Z"));
        assertThat(new TradingDay(LocalTime.NOON, ZoneId.of("UTC")).listCloseAnchorsNs(0, 2))
                .containsExactly(parseTimeNs("1970-01-01T12:00:00Z"), 0);
    }

    @Test
    void givesEngineHelpersOnlySpareCores() {
        assertThat(new MachineProfile(32, 17).getEngineHelperCount(5)).isEqualTo(2);
        assertThat(new MachineProfile(4, 1).getEngineHelperCount(1)).isEqualTo(2);
        assertThat(new MachineProfile(2, 5).getEngineHelperCount(3)).isZero();
    }

    @Test
    void spinsAndUsesShortestTimeoutOnlyWithCoresToSpare() {
        assertThat(new MachineProfile(32, 17).getMinFailureTimeout()).hasMillis(5);
        assertThat(new MachineProfile(8, 1).getMinFailureTimeout()).hasMillis(5);
        assertThat(new MachineProfile(4, 1).getSpinTime(NodeId.Kind.GATEWAY)).isPositive();
        assertThat(new MachineProfile(32, 17).getSpinTime(NodeId.Kind.GATEWAY)).isPositive();
        assertThat(new MachineProfile(28, 17).getSpinTime(NodeId.Kind.GATEWAY)).isZero();
        assertThat(new MachineProfile(32, 17).getSpinTime(NodeId.Kind.MATCHER)).isPositive();
        assertThat(new MachineProfile(2, 5).getMinFailureTimeout()).hasMillis(100);
        assertThat(new MachineProfile(2, 17).getMinFailureTimeout()).hasMillis(250);
        assertThat(new MachineProfile(2, 5).getSpinTime(NodeId.Kind.MATCHER)).isZero();
    }

    private long readFingerprint(int offset) {
        return new DefineSessionDecoder()
                .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                .fileFingerprint();
    }

    private static long parseTimeNs(String text) {
        return Instant.parse(text).toEpochMilli() * 1_000_000;
    }
}
