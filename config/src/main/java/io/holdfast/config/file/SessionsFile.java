package io.holdfast.config.file;

import static io.holdfast.config.SessionDefinition.MAX_NAME_LENGTH;

import io.holdfast.config.PasswordHash;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The format of sessions.csv. */
public final class SessionsFile {
    static final long MAX_LIMIT = 999_999_999_999_999_999L;
    private static final CsvFormat FORMAT = new CsvFormat(
            List.of("sender_comp_id", "target_comp_id", "firm", "username", "password_hash"),
            List.of(
                    "begin_string",
                    "enabled",
                    "drop_copy",
                    "cancel_on_disconnect",
                    "reset_at_end_of_day",
                    "status_messages",
                    "mifid_fields",
                    "trades_only",
                    "self_trade_prevention",
                    "max_orders_per_second",
                    "max_cancels_per_second",
                    "max_open_orders",
                    "max_order_quantity",
                    "max_order_notional"),
            TextFiles.Access.OWNER);
    private static final Map<String, FixVersion> FIX_VERSIONS =
            Map.of("fix.4.2", FixVersion.FIX_4_2, "fix.4.4", FixVersion.FIX_4_4, "fixt.1.1", FixVersion.FIX_5_0_SP2);
    private static final Map<String, SelfTradePolicy> SELF_TRADE_POLICIES = Map.of(
            "none", SelfTradePolicy.ALLOW,
            "cancel_incoming", SelfTradePolicy.CANCEL_INCOMING,
            "cancel_resting", SelfTradePolicy.CANCEL_RESTING,
            "cancel_both", SelfTradePolicy.CANCEL_BOTH);

    private static final Map<String, DropCopyScope> DROP_COPY_SCOPES =
            Map.of("false", DropCopyScope.NONE, "true", DropCopyScope.FIRM, "venue", DropCopyScope.VENUE);

    private enum DropCopyScope {
        NONE,
        FIRM,
        VENUE
    }

    private SessionsFile() {}

    public static List<SessionDefinition> readSessions(Path file) {
        Map<String, Fields> firstRowsByFirm = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        return FORMAT.readRows(file, row -> {
            SessionDefinition session = parseSession(row);
            // Such a session would escape its firm's kill switch, limit and drop copies.
            Fields firstRow = firstRowsByFirm.computeIfAbsent(session.firm(), _ -> row);
            if (!firstRow.getText("firm").equals(session.firm())) {
                throw row.createError(
                        "firm",
                        "firm " + Fields.quoteText(session.firm()) + " differs only in letter case from "
                                + Fields.quoteText(firstRow.getText("firm")) + " on line "
                                + firstRow.getLineNumber("firm"));
            }
            return session;
        });
    }

    public static void writeSessions(Path file, List<SessionDefinition> sessions) {
        FORMAT.writeRows(file, sessions.stream().map(SessionsFile::toRow).toList());
    }

    /** Replaces or appends the row of {@code session}. */
    public static void putSession(Path file, SessionDefinition session) {
        FORMAT.putRow(file, toRow(session));
    }

    /** Rewrites one column in the row of {@code session}, or appends the row. */
    public static void putColumn(Path file, SessionDefinition session, String column) {
        FORMAT.putCells(file, List.of(toRow(session)), column);
    }

    /**
     * Validates a row that comes from the command line.
     *
     * @throws IllegalArgumentException with the column and cause
     */
    public static SessionDefinition parseRow(Map<String, String> row) {
        return FORMAT.parseArguments(row, SessionsFile::parseSession);
    }

    public static SessionDefinition replaceColumn(SessionDefinition session, String column, String value) {
        Map<String, String> row = toRow(session);
        row.put(column, value);
        return parseRow(row);
    }

    /** Returns the columns of {@code session} that are required or differ from their default. */
    public static Map<String, String> toRow(SessionDefinition session) {
        Map<String, String> row = FORMAT.createRow(
                session.senderCompId(),
                session.targetCompId(),
                session.firm(),
                session.username(),
                session.passwordHash().toText());
        SessionLimits limits = session.limits();
        CsvFormat.putOptional(row, "begin_string", getBeginString(session.fixVersion()), "FIX.4.4");
        CsvFormat.putOptional(row, "enabled", session.enabled(), true);
        CsvFormat.putOptional(row, "drop_copy", session.venueWide() ? "venue" : session.dropCopy(), false);
        CsvFormat.putOptional(row, "cancel_on_disconnect", session.cancelOnDisconnect(), false);
        CsvFormat.putOptional(row, "reset_at_end_of_day", session.resetAtEndOfDay(), false);
        CsvFormat.putOptional(row, "status_messages", session.statusMessages(), false);
        CsvFormat.putOptional(row, "mifid_fields", session.mifidFields(), false);
        CsvFormat.putOptional(row, "trades_only", session.tradesOnly(), false);
        CsvFormat.putOptional(
                row, "self_trade_prevention", findKey(SELF_TRADE_POLICIES, session.selfTradePolicy()), "none");
        CsvFormat.putOptional(row, "max_orders_per_second", limits.maxOrdersPerSecond(), 0);
        CsvFormat.putOptional(row, "max_cancels_per_second", limits.maxCancelsPerSecond(), 0);
        CsvFormat.putOptional(row, "max_open_orders", limits.maxOpenOrders(), 0);
        CsvFormat.putOptional(row, "max_order_quantity", limits.maxOrderQuantity(), 0L);
        CsvFormat.putOptional(row, "max_order_notional", limits.maxOrderNotional(), 0L);
        return row;
    }

    public static String getBeginString(FixVersion version) {
        return findKey(FIX_VERSIONS, version).toUpperCase(Locale.ROOT);
    }

    private static <T> String findKey(Map<String, T> choices, T value) {
        return choices.entrySet().stream()
                .filter(entry -> entry.getValue().equals(value))
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    private static SessionDefinition parseSession(Fields row) {
        DropCopyScope dropCopy = row.getChoice("drop_copy", DROP_COPY_SCOPES, DropCopyScope.NONE);
        FixVersion fixVersion = row.getChoice("begin_string", FIX_VERSIONS, FixVersion.FIX_4_4);
        boolean mifidFields = row.getBoolean("mifid_fields", false);
        if (mifidFields && fixVersion == FixVersion.FIX_4_2) {
            throw row.createError(
                    "mifid_fields", "mifid_fields is true; expected false for FIX.4.2, which has no Parties");
        }
        boolean tradesOnly = row.getBoolean("trades_only", false);
        if (tradesOnly && dropCopy == DropCopyScope.NONE) {
            throw row.createError(
                    "trades_only", "trades_only is true; expected false for a session that is no drop copy");
        }
        return new SessionDefinition(
                row.getName("sender_comp_id", MAX_NAME_LENGTH),
                row.getName("target_comp_id", MAX_NAME_LENGTH),
                row.getName("firm", MAX_NAME_LENGTH),
                row.getName("username", MAX_NAME_LENGTH),
                parsePasswordHash(row),
                fixVersion,
                row.getBoolean("enabled", true),
                dropCopy != DropCopyScope.NONE,
                row.getBoolean("cancel_on_disconnect", false),
                row.getBoolean("reset_at_end_of_day", false),
                row.getChoice("self_trade_prevention", SELF_TRADE_POLICIES, SelfTradePolicy.ALLOW),
                new SessionLimits(
                        row.getInt("max_orders_per_second", 0, 0),
                        row.getInt("max_cancels_per_second", 0, 0),
                        row.getInt("max_open_orders", 0, 0),
                        row.getLong("max_order_quantity", 0, MAX_LIMIT, 0),
                        row.getLong("max_order_notional", 0, MAX_LIMIT, 0)),
                row.getBoolean("status_messages", false),
                dropCopy == DropCopyScope.VENUE,
                mifidFields,
                tradesOnly);
    }

    static PasswordHash parsePasswordHash(Fields row) {
        try {
            return PasswordHash.parseHash(row.getText("password_hash"));
        } catch (IllegalArgumentException e) {
            throw row.createError("password_hash", "password_hash is invalid; " + e.getMessage());
        }
    }
}
