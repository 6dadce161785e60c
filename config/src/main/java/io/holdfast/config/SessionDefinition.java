package io.holdfast.config;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** One FIX session: a row of sessions.csv. {@code senderCompId} is the broker's CompID and the session's key. */
public record SessionDefinition(
        String senderCompId,
        String targetCompId,
        String firm,
        String username,
        PasswordHash passwordHash,
        FixVersion fixVersion,
        boolean enabled,
        boolean dropCopy,
        boolean cancelOnDisconnect,
        boolean resetAtEndOfDay,
        SelfTradePolicy selfTradePolicy,
        SessionLimits limits,
        boolean statusMessages,
        boolean venueWide,
        boolean mifidFields,
        boolean tradesOnly) {
    /** Upper bound on the length of a CompID, firm or username. */
    public static final int MAX_NAME_LENGTH = 64;

    /** Upper bound on an encoded DefineSession. */
    public static final int MAX_ENCODED_LENGTH = 512;

    /** Creates a session that is no venue-wide drop copy, and gets no MiFID II fields. */
    public SessionDefinition(
            String senderCompId,
            String targetCompId,
            String firm,
            String username,
            PasswordHash passwordHash,
            FixVersion fixVersion,
            boolean enabled,
            boolean dropCopy,
            boolean cancelOnDisconnect,
            boolean resetAtEndOfDay,
            SelfTradePolicy selfTradePolicy,
            SessionLimits limits,
            boolean statusMessages) {
        this(
                senderCompId,
                targetCompId,
                firm,
                username,
                passwordHash,
                fixVersion,
                enabled,
                dropCopy,
                cancelOnDisconnect,
                resetAtEndOfDay,
                selfTradePolicy,
                limits,
                statusMessages,
                false,
                false,
                false);
    }

    /** Creates an enabled FIX 4.4 session without policies or limits, whose username is its {@code senderCompId}. */
    public SessionDefinition(String senderCompId, String targetCompId, String firm, PasswordHash passwordHash) {
        this(
                senderCompId,
                targetCompId,
                firm,
                senderCompId,
                passwordHash,
                FixVersion.FIX_4_4,
                true,
                false,
                false,
                false,
                SelfTradePolicy.ALLOW,
                SessionLimits.NONE,
                false);
    }

    /** Reads the DefineSession whose header is at {@code offset}. */
    public static SessionDefinition decodeMessage(DirectBuffer buffer, int offset) {
        DefineSessionDecoder decoder =
                new DefineSessionDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        return new SessionDefinition(
                decoder.senderCompId(),
                decoder.targetCompId(),
                decoder.firm(),
                decoder.username(),
                PasswordHash.parseHash(decoder.passwordHash()),
                decoder.fixVersion(),
                decoder.enabled() == Flag.TRUE,
                decoder.dropCopy() == Flag.TRUE,
                decoder.cancelOnDisconnect() == Flag.TRUE,
                decoder.resetAtEndOfDay() == Flag.TRUE,
                decoder.selfTradePolicy(),
                new SessionLimits(
                        decoder.maxOrdersPerSecond(),
                        decoder.maxCancelsPerSecond(),
                        decoder.maxOpenOrders(),
                        decoder.maxOrderQuantity(),
                        decoder.maxOrderNotional()),
                decoder.statusMessages() == Flag.TRUE,
                decoder.venueWide() == Flag.TRUE,
                decoder.mifidFields() == Flag.TRUE,
                decoder.tradesOnly() == Flag.TRUE);
    }

    /** Writes a DefineSession with the fingerprint of this row, and returns its length, header included. */
    public int encodeFileRow(MutableDirectBuffer buffer, int offset) {
        int length = encodeCommand(buffer, offset);
        new DefineSessionEncoder()
                .wrap(buffer, offset + Messages.HEADER_LENGTH)
                .fileFingerprint(Fingerprints.computeFingerprint(buffer, offset, length));
        return length;
    }

    /** Writes a DefineSession without a fingerprint, which always applies, and returns its length, header included. */
    public int encodeCommand(MutableDirectBuffer buffer, int offset) {
        DefineSessionEncoder encoder = new DefineSessionEncoder()
                .wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder())
                .fileFingerprint(0)
                .fixVersion(fixVersion)
                .enabled(Messages.toFlag(enabled))
                .dropCopy(Messages.toFlag(dropCopy))
                .venueWide(Messages.toFlag(venueWide))
                .cancelOnDisconnect(Messages.toFlag(cancelOnDisconnect))
                .resetAtEndOfDay(Messages.toFlag(resetAtEndOfDay))
                .selfTradePolicy(selfTradePolicy)
                .maxOrdersPerSecond(limits.maxOrdersPerSecond())
                .maxCancelsPerSecond(limits.maxCancelsPerSecond())
                .maxOpenOrders(limits.maxOpenOrders())
                .maxOrderQuantity(limits.maxOrderQuantity())
                .maxOrderNotional(limits.maxOrderNotional())
                .statusMessages(Messages.toFlag(statusMessages))
                .mifidFields(Messages.toFlag(mifidFields))
                .tradesOnly(Messages.toFlag(tradesOnly))
                .senderCompId(senderCompId)
                .targetCompId(targetCompId)
                .firm(firm)
                .username(username)
                .passwordHash(passwordHash.toText());
        return Messages.HEADER_LENGTH + encoder.encodedLength();
    }

    public SessionDefinition withAccess(boolean newEnabled, PasswordHash newPasswordHash) {
        return new SessionDefinition(
                senderCompId,
                targetCompId,
                firm,
                username,
                newPasswordHash,
                fixVersion,
                newEnabled,
                dropCopy,
                cancelOnDisconnect,
                resetAtEndOfDay,
                selfTradePolicy,
                limits,
                statusMessages,
                venueWide,
                mifidFields,
                tradesOnly);
    }
}
