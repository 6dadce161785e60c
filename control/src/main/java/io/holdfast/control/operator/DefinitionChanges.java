package io.holdfast.control.operator;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.FirmDefinition;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.ListedInstrument;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.RestrictionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How the CSV files differ from what the cluster has committed.
 *
 * @param rows the changed sessions, instruments, firms and calendar, in that order
 * @param unlistedSessions enabled sessions that the file lacks; they keep their orders and history, so they stay
 * @param unlistedSymbols instruments that the file lacks and that are not delisted
 * @param keptPriceCount the instruments outside {@code scope} that keep another reference price than the file's
 */
public record DefinitionChanges(
        List<RowChange> rows,
        List<String> unlistedSessions,
        List<String> unlistedSymbols,
        DefinitionRevision revision,
        ClusterConfig config,
        ReferencePriceScope scope,
        int keptPriceCount) {
    /** The instruments whose band returns to the file's reference price. Each scope includes the one before. */
    public enum ReferencePriceScope {
        /** Those whose price differs from the last committed row's. */
        CHANGED,
        /** Those without a trade since the last close. */
        UNTRADED,
        ALL;

        boolean includesInstrument(ListedInstrument instrument) {
            return this == ALL || (this == UNTRADED && instrument.isReferencePriceCarriedOver());
        }
    }

    private static final int MAX_CONFLICTS_IN_ERROR = 10;
    private static final String REVERSAL_ADVICE = ", so correct the row or run 'apply-config --overwrite'";

    /** The caller holds the lock of the files until it has applied the result. */
    public static DefinitionChanges findChanges(OperatorClient client, ClusterFile file, ReferencePriceScope scope) {
        ClusterConfig config = file.readDefinitions();
        return client.callWithLeader(
                leader -> findChanges(client, DefinitionRevision.readRevision(file, leader), config, scope));
    }

    private static DefinitionChanges findChanges(
            OperatorClient client, DefinitionRevision revision, ClusterConfig config, ReferencePriceScope scope) {
        if (scope == ReferencePriceScope.ALL && revision.leader().activeVersion() < ClusterVersion.V5) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "'--reference-prices all' needs cluster version 5, which begins once every node runs this release");
        }
        revision.leader().requireVersion(config.getRequiredVersion(), "a column of the files");
        NodeId matcher = revision.leader().node();
        Map<String, SessionDefinition> committedSessions = new LinkedHashMap<>();
        client.listSessions(matcher)
                .forEach(session -> committedSessions.put(session.definition().senderCompId(), session.definition()));
        Map<String, ListedInstrument> committedInstruments = client.listInstrumentStates(matcher).stream()
                .collect(Collectors.toMap(listed -> listed.definition().symbol(), Function.identity()));
        List<RowChange> rows = new ArrayList<>();
        for (SessionDefinition session : config.sessions()) {
            SessionDefinition committed = committedSessions.remove(session.senderCompId());
            // A read-only operator is sent only the fingerprint of each hash.
            if (committed != null
                    && committed.passwordHash().equals(session.passwordHash().toFingerprint())) {
                committed = committed.withAccess(committed.enabled(), session.passwordHash());
            }
            if (!session.equals(committed)) {
                rows.add(RowChange.ofSession(committed, session));
            }
        }
        int keptPriceCount = 0;
        for (InstrumentDefinition instrument : config.instruments()) {
            ListedInstrument committed = committedInstruments.remove(instrument.symbol());
            if (committed == null) {
                rows.add(RowChange.ofInstrument(null, instrument));
            } else if (committed.hasMovedFrom(instrument) && scope.includesInstrument(committed)) {
                rows.add(RowChange.ofReferencePriceReset(committed, instrument));
            } else {
                keptPriceCount += committed.hasMovedFrom(instrument) ? 1 : 0;
                if (!instrument.equals(committed.definition())) {
                    rows.add(RowChange.ofInstrument(committed.definition(), instrument));
                }
            }
        }
        rows.addAll(findControlChanges(client, config.controls()));
        return new DefinitionChanges(
                rows,
                committedSessions.values().stream()
                        .filter(SessionDefinition::enabled)
                        .map(SessionDefinition::senderCompId)
                        .toList(),
                committedInstruments.values().stream()
                        .map(ListedInstrument::definition)
                        .filter(instrument -> !instrument.delisted())
                        .map(InstrumentDefinition::symbol)
                        .sorted()
                        .toList(),
                revision,
                config,
                scope,
                keptPriceCount);
    }

    public static void checkNewSession(OperatorClient client, SessionDefinition session) {
        requireNoConflict(new ChangeSet(List.of(RowChange.ofSession(null, session))).findConflicts(client));
    }

    private static List<RowChange> findControlChanges(OperatorClient client, ControlDefinitions controls) {
        Map<String, FirmDefinition> committedFirms = client.listFirms().stream()
                .map(FirmInfo::definition)
                .collect(Collectors.toMap(FirmDefinition::firm, Function.identity()));
        List<RowChange> rows = new ArrayList<>();
        for (FirmDefinition firm : controls.firms()) {
            FirmDefinition committed = committedFirms.get(firm.firm());
            if (!firm.equals(committed)) {
                rows.add(RowChange.ofFirm(committed, firm));
            }
        }
        TradingCalendar calendar = controls.calendar();
        TradingCalendar committedCalendar = client.findCalendar().orElse(null);
        if (calendar != null && !calendar.equals(committedCalendar)) {
            rows.add(RowChange.ofCalendar(committedCalendar, calendar));
        }
        return rows;
    }

    /** Returns changes that also cancel the open orders of each instrument whose ticks change. */
    public DefinitionChanges withOrderCancels() {
        revision.leader().requireVersion(ClusterVersion.V5, "--cancel-orders");
        return new DefinitionChanges(
                rows.stream().map(RowChange::withOrderCancel).toList(),
                unlistedSessions,
                unlistedSymbols,
                revision,
                config,
                scope,
                keptPriceCount);
    }

    /** Describes each row that would make {@link #applyChanges} fail now. */
    public List<String> findConflicts(OperatorClient client) {
        return new ChangeSet(rows).findConflicts(client);
    }

    /** Describes each row that may undo a command, because the files are an older copy. */
    public List<String> findReversals() {
        List<String> reversals = new ArrayList<>();
        Set<String> restrictedRows = getRestrictionsFile().readRows();
        for (RowChange row : rows) {
            if (revision.areFilesStale() && !row.isNew()) {
                reversals.add(
                        row.describeChange() + " may undo a command that did not update these files" + REVERSAL_ADVICE);
            } else if (row.changesPassword() && !revision.mayFilesBeAhead()) {
                reversals.add(row.describeChange() + " may undo a 'sessions rekey'" + REVERSAL_ADVICE);
            } else if (row.liftsRestriction() && restrictedRows.contains(row.getSubject())) {
                reversals.add(row.describeChange() + " would undo an 'instruments halt' or a 'sessions disable'"
                        + REVERSAL_ADVICE);
            }
        }
        return reversals;
    }

    /** Commits every change or none. */
    public void applyChanges(OperatorClient client) {
        commitChanges(client);
        getRestrictionsFile()
                .setRestricted(
                        rows.stream()
                                .filter(RowChange::liftsRestriction)
                                .map(RowChange::getSubject)
                                .toList(),
                        false);
    }

    private RestrictionsFile getRestrictionsFile() {
        return RestrictionsFile.ofSibling(revision.filePath());
    }

    private void commitChanges(OperatorClient client) {
        // Files that are ahead commit even no row, so that every older copy is behind afterwards.
        if (rows.isEmpty() && !revision.areFilesAhead()) {
            revision.saveFileRevision(revision.getClusterRevision());
            return;
        }
        ChangeSet changeSet = new ChangeSet(rows);
        requireNoConflict(changeSet.findConflicts(client));
        CommandOutcome outcome;
        try {
            outcome = changeSet.commitRows(client, revision);
            if (outcome != CommandOutcome.OK) {
                DefinitionChanges remaining = client.callWithLeader(
                        leader -> findChanges(client, revision.withLeader(leader), config, scope));
                if (remaining.rows.isEmpty()) {
                    remaining.revision.saveFileRevision(remaining.revision.getClusterRevision());
                    return;
                }
            }
        } catch (CommandException e) {
            throw new CommandException(
                    e.getExitCode(),
                    e.getMessage()
                            + "; either all rows or none were applied, and 'apply-config --dry-run' shows which");
        }
        if (outcome == CommandOutcome.CONFLICT) {
            requireNoConflict(changeSet.findConflicts(client));
        }
        if (outcome != CommandOutcome.OK) {
            String cause = outcome == CommandOutcome.CONFLICT
                    ? "a row had a conflict that has since ended"
                    : "another command changed the definitions at the same time";
            throw new CommandException(
                    CommandException.REFUSED, "no row was applied, because " + cause + "; repeat the command");
        }
        revision.saveFileRevision(revision.getNextRevision());
    }

    public static void requireNoConflict(List<String> conflicts) {
        if (!conflicts.isEmpty()) {
            int omittedCount = Math.max(0, conflicts.size() - MAX_CONFLICTS_IN_ERROR);
            throw new CommandException(
                    CommandException.REFUSED,
                    "no row was applied, because of conflicts: "
                            + String.join("; ", conflicts.subList(0, conflicts.size() - omittedCount))
                            + (omittedCount == 0
                                    ? ""
                                    : "; and " + omittedCount + " more, which 'apply-config --dry-run' lists"));
        }
    }

    public List<String> listNames() {
        return rows.stream().map(RowChange::name).toList();
    }

    public String describeChanges() {
        String text = "Changed rows: " + countRows(RowChange.Kind.SESSION) + " of sessions, "
                + countRows(RowChange.Kind.INSTRUMENT) + " of instruments"
                + (countRows(RowChange.Kind.FIRM) == 0 ? "" : ", " + countRows(RowChange.Kind.FIRM) + " of firms")
                + (countRows(RowChange.Kind.CALENDAR) == 0 ? "." : ", and the calendar.")
                + (keptPriceCount == 0
                        ? ""
                        : " Instruments that keep the reference price of their last trade (see 'apply-config"
                                + " --reference-prices'): " + keptPriceCount + ".")
                + (unlistedSymbols.isEmpty()
                        ? ""
                        : " Not in the file and still listed (see 'holdfast instruments delist'): "
                                + String.join(", ", unlistedSymbols) + ".");
        return unlistedSessions.isEmpty()
                ? text
                : text + " Not in the file and still enabled (see 'holdfast sessions disable'): "
                        + String.join(", ", unlistedSessions) + ".";
    }

    private long countRows(RowChange.Kind kind) {
        return rows.stream().filter(row -> row.kind() == kind).count();
    }
}
