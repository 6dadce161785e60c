package io.holdfast.control.operator;

import io.holdfast.config.FirmDefinition;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.ListedInstrument;
import io.holdfast.config.PriceBand;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.CalendarFile;
import io.holdfast.config.file.FirmsFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.Flag;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A session, an instrument, a firm or the calendar that differs from what the cluster has committed.
 *
 * @param name the SenderCompID, the symbol, the firm, or the calendar's file name
 * @param committedColumns empty for a new row
 * @param command the row of the change set
 */
public record RowChange(
        Kind kind,
        String name,
        Map<String, String> committedColumns,
        Map<String, String> fileColumns,
        DirectBuffer command) {
    private static final String SECRET_COLUMN = "password_hash";
    private static final String TIME_ZONE_COLUMN = "time zone rules";

    /** Stands for a column that is absent because it has its default. */
    private static final String DEFAULT_VALUE = "default";

    public enum Kind {
        SESSION,
        INSTRUMENT,
        FIRM,
        CALENDAR;

        /** Returns a text such as {@code instrument ABC}. */
        public String formatSubject(String rowName) {
            return this == CALENDAR ? rowName : name().toLowerCase(Locale.ROOT) + " " + rowName;
        }
    }

    static RowChange ofSession(@Nullable SessionDefinition committed, SessionDefinition session) {
        return new RowChange(
                Kind.SESSION,
                session.senderCompId(),
                committed == null ? Map.of() : SessionsFile.toRow(committed),
                SessionsFile.toRow(session),
                Requests.encodeDefinition(session::encodeCommand));
    }

    static RowChange ofInstrument(@Nullable InstrumentDefinition committed, InstrumentDefinition instrument) {
        return new RowChange(
                Kind.INSTRUMENT,
                instrument.symbol(),
                committed == null ? Map.of() : InstrumentsFile.toRow(committed),
                InstrumentsFile.toRow(instrument),
                Requests.encodeDefinition(instrument::encodeCommand));
    }

    static RowChange ofReferencePriceReset(ListedInstrument committed, InstrumentDefinition instrument) {
        InstrumentDefinition definition = committed.definition();
        PriceBand activeBand = definition
                .band()
                .withReferencePrice(committed.activeReferencePrice().orElseThrow());
        return new RowChange(
                Kind.INSTRUMENT,
                instrument.symbol(),
                InstrumentsFile.toRow(definition.withBand(activeBand)),
                InstrumentsFile.toRow(instrument),
                Requests.encodeDefinition(instrument::encodeReferencePriceReset));
    }

    static RowChange ofFirm(@Nullable FirmDefinition committed, FirmDefinition firm) {
        return new RowChange(
                Kind.FIRM,
                firm.firm(),
                committed == null ? Map.of() : FirmsFile.toRow(committed),
                FirmsFile.toRow(firm),
                Requests.encodeDefinition(firm::encodeCommand));
    }

    static RowChange ofCalendar(@Nullable TradingCalendar committed, TradingCalendar calendar) {
        Map<String, String> committedDays =
                new HashMap<>(committed == null ? Map.of() : CalendarFile.describeDays(committed));
        if (committed != null && !committed.utcOffsets().equals(calendar.utcOffsets())) {
            committedDays.put(TIME_ZONE_COLUMN, "");
        }
        return new RowChange(
                Kind.CALENDAR,
                CalendarFile.FILE_NAME,
                committedDays,
                CalendarFile.describeDays(calendar),
                Requests.encodeDefinition(calendar::encodeCommand));
    }

    /** Returns a row that cancels its instrument's open orders if it changes the ticks. */
    RowChange withOrderCancel() {
        if (kind != Kind.INSTRUMENT || !(changesColumn("tick_size") || changesColumn("tick_table"))) {
            return this;
        }
        UnsafeBuffer copy = new UnsafeBuffer(new byte[command.capacity()]);
        copy.putBytes(0, command, 0, command.capacity());
        new DefineInstrumentEncoder().wrap(copy, Messages.HEADER_LENGTH).cancelsOrders(Flag.TRUE);
        return new RowChange(kind, name, committedColumns, fileColumns, copy);
    }

    boolean isNew() {
        return committedColumns.isEmpty();
    }

    boolean addsInstrument() {
        return kind == Kind.INSTRUMENT && isNew();
    }

    boolean changesPassword() {
        return changesColumn(SECRET_COLUMN);
    }

    /** Tells whether the row resumes or relists an instrument, or enables a disabled session. */
    boolean liftsRestriction() {
        return (changesColumn("halted") && "true".equals(committedColumns.get("halted")))
                || (changesColumn("delisted") && "true".equals(committedColumns.get("delisted")))
                || (changesColumn("enabled") && "false".equals(committedColumns.get("enabled")));
    }

    private boolean changesColumn(String column) {
        return !isNew() && !Objects.equals(fileColumns.get(column), committedColumns.get(column));
    }

    /** Returns a line such as {@code instrument ABC: halted false -> true}. */
    public String describeChange() {
        if (isNew()) {
            return getSubject() + ": new";
        }
        return Stream.concat(committedColumns.keySet().stream(), fileColumns.keySet().stream())
                .distinct()
                .filter(this::changesColumn)
                .sorted()
                .map(this::describeColumn)
                .collect(Collectors.joining(", ", getSubject() + ": ", ""));
    }

    String describeConflict(DefinitionConflict conflict) {
        String cause = switch (conflict) {
            case TICK_SIZE_WITH_ORDERS ->
                "tick_size cannot change while it has open orders, nor can tick_table; 'apply-config --cancel-orders' cancels them";
            case FIRM_WITH_ORDERS -> "firm cannot change while it has open orders";
            case DROP_COPY_WITH_ORDERS -> "drop_copy cannot become true while it has open orders";
            case IDENTITY_WITH_ORDERS -> "begin_string and target_comp_id cannot change while it has open orders";
            case IDENTITY_WHILE_LOGGED_ON ->
                "begin_string, target_comp_id and mifid_fields cannot change while it is logged on";
            case FIRM_LETTER_CASE -> "firm differs only in letter case from that of a committed session";
            case SCOPE_WITH_COPIES ->
                "it holds copies of reports outside its new scope; first discard them by setting drop_copy to false";
            case DROP_COPY_LOGGED_ON ->
                "drop_copy cannot become false until its connection has ended; disable it first";
            case DROP_COPY_WITH_OWN_REPORTS ->
                "drop_copy cannot become false until it has received the reports of its own orders";
            case ORDERS_OF_THE_DAY ->
                "firm cannot change, nor drop_copy become true, until the close of a day on which it had an order";
            case FIRM_WITH_REPORTS ->
                "firm cannot change until it has received the reports of its orders, and its connection has ended";
            case FIRM_BLOCKED -> "firm cannot change while that firm is blocked; see 'holdfast firms unblock'";
            case CAPACITY -> "the venue cannot hold more instruments";
            case INVALID, NONE, NULL_VAL, SBE_UNKNOWN -> "its values are invalid";
        };
        return getSubject() + ": " + cause;
    }

    String getSubject() {
        return kind.formatSubject(name);
    }

    private String describeColumn(String column) {
        return column.equals(SECRET_COLUMN) || column.equals(TIME_ZONE_COLUMN)
                ? column + " changed"
                : column + " " + committedColumns.getOrDefault(column, DEFAULT_VALUE) + " -> "
                        + fileColumns.getOrDefault(column, DEFAULT_VALUE);
    }
}
