package io.holdfast.engine;

import static io.holdfast.engine.MessageValidator.MALFORMED;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.matching.feed.FeedSessions;
import io.holdfast.engine.session.ReportRetention;
import io.holdfast.engine.session.SessionNumbering;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;

/** Applies the commands of one log entry in resumable steps. */
final class EntryApplier {
    private static final int LISTED_ORDERS_PER_STEP = 2048;

    private final ActiveVersion version;
    private final int maxClusterVersion;
    private final VenueState venue;
    private final MatchingEngine matching;
    private final FeedSessions feedSessions;
    private final ReportChecksums checksums;
    private final Pipeline pipeline;
    private final StepBudget budget;
    private final RequestTracker tracker;
    private final BatchApplier batches;
    private final CommandApplier commands;
    private final Runnable startArchive;
    private final LongConsumer recordActivationTime;
    private final Runnable onVersion4Activated;
    private final SessionNumbering numbering;
    private final LongConsumer onVersion6Activated;
    private final Runnable startConfirmations;
    private final ReportRetention retention;
    private final IntConsumer freeRemovedRegions;
    private int appliedLength;
    private boolean isEntryStarted;
    private boolean isTimeApplied;

    EntryApplier(
            EngineState state, Pipeline pipeline, StepBudget budget, EngineListener listener, EngineConfig config) {
        this.pipeline = pipeline;
        this.checksums = state.checksums;
        this.version = state.version;
        this.maxClusterVersion = config.maxClusterVersion();
        this.freeRemovedRegions =
                clusterVersion -> config.snapshot().layout().freeRemovedRegions(state.memory, clusterVersion);
        this.recordActivationTime = state::recordActivationTime;
        this.venue = state.venue;
        this.matching = state.matching;
        this.feedSessions = matching.getFeedSessions();
        this.budget = budget;
        this.startArchive = state::startArchive;
        this.onVersion4Activated = () -> DataLossRecovery.onVersion4Activated(state);
        this.numbering = state.numbering;
        this.onVersion6Activated = timestampNs -> DataLossRecovery.onVersion6Activated(state, timestampNs);
        this.startConfirmations = () -> state.sessions.startConfirmations(state.purger::hasPurgedReports);
        this.retention = state.reclaimer.getRetention();
        this.tracker = new RequestTracker(state, pipeline);
        this.batches = new BatchApplier(state, pipeline, tracker, budget, listener);
        this.commands = new CommandApplier(state, budget, listener);
    }

    RequestTracker getTracker() {
        return tracker;
    }

    /** Lists the books for market data without waiting for the next entry, and returns the work count. */
    int continueListing() {
        return feedSessions.continueListing(LISTED_ORDERS_PER_STEP) || feedSessions.isBackPressured() ? 0 : 1;
    }

    boolean applyEntry(long index, long timestampNs, DirectBuffer source, int sourceOffset, int length) {
        numbering.setEntryTime(timestampNs);
        if (!feedSessions.continueListing(LISTED_ORDERS_PER_STEP) || feedSessions.isBackPressured()) {
            return false;
        }
        int offset = pipeline.startEntry(index, source, sourceOffset, length);
        DirectBuffer buffer = pipeline.getBuffer();
        tracker.setEntry(index, offset);
        budget.startStep();
        if (!isEntryStarted) {
            feedSessions.startEntry(timestampNs);
            isEntryStarted = true;
        }
        if (!isTimeApplied) {
            if (length > 0 && !commands.startScheduledAuction(timestampNs)) {
                return false;
            }
            commands.startEntry(timestampNs, buffer, offset, length);
            isTimeApplied = true;
        }
        while (appliedLength < length) {
            if (budget.isExhausted()) {
                return false;
            }
            int commandLength = MessageValidator.getItemLength(buffer, offset + appliedLength, offset + length);
            if (commandLength == MALFORMED) {
                venue.recordMalformedMessage();
                break;
            }
            int commandOffset = offset + appliedLength + LENGTH_PREFIX_SIZE;
            int templateId = MessageValidator.getValidTemplateId(buffer, commandOffset, commandLength);
            if (templateId == ActivateVersionDecoder.TEMPLATE_ID) {
                activateVersion(timestampNs, buffer, commandOffset);
            } else if (templateId != RequestBatchDecoder.TEMPLATE_ID) {
                if (!commands.applyCommand(templateId, timestampNs, buffer, commandOffset, commandLength)) {
                    return false;
                }
            } else if (!batches.applyBatch(timestampNs, buffer, commandOffset, commandLength)) {
                return false;
            }
            appliedLength += LENGTH_PREFIX_SIZE + commandLength;
        }
        appliedLength = 0;
        isEntryStarted = false;
        isTimeApplied = false;
        pipeline.finishEntry();
        feedSessions.finishEntry();
        venue.setAppliedIndex(index);
        checksums.finishEntry(index);
        return true;
    }

    private void activateVersion(long timestampNs, DirectBuffer buffer, int offset) {
        ActivateVersionDecoder command =
                new ActivateVersionDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        int clusterVersion = command.clusterVersion();
        if (clusterVersion > maxClusterVersion) {
            throw new UnknownCommandException("it activates cluster version " + clusterVersion
                    + ", and this release supports up to " + maxClusterVersion);
        }
        boolean startsVersion3 = !version.isAtLeast(ClusterVersion.V3) && clusterVersion >= ClusterVersion.V3;
        int previousVersion = version.getVersion();
        // An activation that an earlier release has written must replay as it was first applied.
        if (Messages.getSchemaVersion(buffer, offset) >= ClusterVersion.V4 && !version.isAtLeast(ClusterVersion.V3)) {
            retention.markVersion1Day(venue.getLastDayCloseTimeNs());
        }
        version.raiseVersion(clusterVersion);
        if (clusterVersion > previousVersion) {
            matching.onVersionRaised(previousVersion, command.actingVersion(), timestampNs);
        }
        if (previousVersion < ClusterVersion.V4 && clusterVersion >= ClusterVersion.V4) {
            onVersion4Activated.run();
        }
        if (previousVersion < ClusterVersion.V5 && clusterVersion >= ClusterVersion.V5) {
            startConfirmations.run();
        }
        if (previousVersion < ClusterVersion.V6 && clusterVersion >= ClusterVersion.V6) {
            onVersion6Activated.accept(timestampNs);
        }
        if (!FeedSessions.hasFeed(previousVersion) && FeedSessions.hasFeed(clusterVersion)) {
            feedSessions.requestNewSession(timestampNs);
        }
        if (startsVersion3) {
            startArchive.run();
        }
        if (previousVersion < ClusterVersion.V5 && clusterVersion >= ClusterVersion.V5) {
            recordActivationTime.accept(timestampNs);
        }
        if (version.isAtLeast(ClusterVersion.V3)) {
            matching.startLinkingClOrdIds();
        }
        // The steps above may have read a region that ends here.
        freeRemovedRegions.accept(version.getVersion());
    }
}
