package io.holdfast.control.operator;

import io.holdfast.config.Certificates;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.ListedInstrument;
import io.holdfast.config.TlsSettings;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.Requests.NodeRequest;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.FirmInfoDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends authenticated operator requests and waits for their replies. Thread-safe. Every failure is a {@link
 * CommandException}. A request whose reply is lost may have been applied, so it is repeated only if the cluster recognizes repeats.
 */
public final class OperatorClient implements AutoCloseable {
    public static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** For a command that is safe only if a node is stopped. It outlasts a stall of a running one. */
    public static final Duration STOPPED_NODE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final int MAX_COMMANDS_IN_FLIGHT = 256;
    private static final int ANY_FOLLOWER = -1;

    private final ClusterConfig config;
    private final AtomicReference<Certificates.@Nullable Validity> linkValidity = new AtomicReference<>();
    private final EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
    private final OperatorLinks links;

    record Page(DirectBuffer items, long nextCursor) {}

    record CommandResult(CommandOutcome outcome, long affectedCount) {}

    public OperatorClient(ClusterConfig config) {
        this.config = config;
        this.links = new OperatorLinks(config, loop);
        Thread.ofPlatform().name("operator-client").daemon().start(() -> {
            try (loop) {
                loop.run(links);
            }
        });
    }

    /** Queries every node at once. One that has not answered within {@code timeout} is unreachable. */
    public ClusterStatus getStatus(Duration timeout) {
        return queryNodes(config.listNodes(), timeout);
    }

    public NodeStatus queryNode(NodeId node) {
        return queryNodes(List.of(node), STATUS_TIMEOUT).getNode(node);
    }

    public ClusterStatus queryMatchers() {
        return queryNodes(config.listNodes(NodeId.Kind.MATCHER), STATUS_TIMEOUT);
    }

    public ClusterStatus queryGateways() {
        return queryNodes(config.listNodes(NodeId.Kind.GATEWAY), STATUS_TIMEOUT);
    }

    /** Like {@link #queryMatchers}, but repeats the query for a while if no matcher answers. */
    public ClusterStatus waitForMatchers() {
        return Polling.pollUntil(
                this::queryMatchers, status -> !status.listMatchersForReading().isEmpty(), LEADER_TIMEOUT);
    }

    public NodeId findLeader() {
        return queryLeader().node();
    }

    /** A leader takes no command until it has activated a served cluster version. */
    public NodeStatus queryLeader() {
        NodeStatus leader =
                waitForLeader(node -> node.activeVersion() >= ClusterVersion.MIN_SERVED, "no leader was found");
        if (leader.activeVersion() > ClusterVersion.LATEST) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "cluster version " + leader.activeVersion() + " is active, but this release supports only "
                            + ClusterVersion.LATEST + "; use the release that the nodes run");
        }
        return leader;
    }

    /** Passes the leader to {@code action}, and repeats that while a request of it is not served. It must be idempotent. */
    <T> T callWithLeader(Function<NodeStatus, T> action) {
        long deadlineNs = System.nanoTime() + RETRY_TIMEOUT.toNanos();
        while (true) {
            NodeStatus leader = queryLeader();
            try {
                return action.apply(leader);
            } catch (UnservedRequestException e) {
                if (System.nanoTime() - deadlineNs >= 0) {
                    throw e;
                }
                Polling.sleepFor(RETRY_DELAY);
            }
        }
    }

    /** Sends {@code request} to one node, and throws unless the outcome is OK. */
    public void sendCommand(NodeId node, NodeRequest request, String description) {
        checkOutcome(requestOutcome(node, request), description);
    }

    public CommandOutcome requestOutcome(NodeId node, NodeRequest request) {
        return readOutcome(awaitReply(node, sendRequest(node, request)));
    }

    /** Commits one log command, and returns how many orders or instruments it changed. Throws unless the outcome is OK. */
    public long commitCommand(DirectBuffer command, String description) {
        CommandResult result = commitRequest(requestId -> Requests.createOperatorCommand(command, requestId));
        checkOutcome(result.outcome(), description);
        return result.affectedCount();
    }

    /** Sends the command of {@code requestFactory}, which takes its request ID, until a leader has applied it once. */
    CommandResult commitRequest(LongFunction<NodeRequest> requestFactory) {
        NodeRequest command = requestFactory.apply(ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
        long startNs = System.nanoTime();
        UnservedRequestException lostReply = null;
        while (true) {
            NodeStatus leader = lostReply == null ? queryLeader() : queryLeaderOrThrow(lostReply);
            try {
                CommandResult result = readResult(awaitReply(leader.node(), sendRequest(leader.node(), command)));
                // NOT_LEADER proves that this attempt can never commit.
                if (result.outcome() != CommandOutcome.NOT_LEADER
                        || (lostReply == null && System.nanoTime() - startNs >= REQUEST_TIMEOUT.toNanos())) {
                    return result;
                }
            } catch (UnservedRequestException e) {
                if (leader.activeVersion() < ClusterVersion.V5) {
                    throw e;
                }
                lostReply = e;
            }
            if (lostReply != null && System.nanoTime() - startNs >= RETRY_TIMEOUT.toNanos()) {
                throw lostReply;
            }
            Polling.sleepFor(RETRY_DELAY);
        }
    }

    /** That a command has no known outcome matters more than the lack of a leader. */
    private NodeStatus queryLeaderOrThrow(UnservedRequestException lostReply) {
        try {
            return queryLeader();
        } catch (CommandException e) {
            lostReply.addSuppressed(e);
            throw lostReply;
        }
    }

    /** Commits log commands in order, and returns the outcome of each. */
    public List<CommandOutcome> commitCommands(List<DirectBuffer> commands) {
        return commitRequests(
                findLeader(),
                commands.stream().map(Requests::createOperatorCommand).toList());
    }

    List<CommandOutcome> commitRequests(NodeId leader, List<NodeRequest> commands) {
        List<CommandOutcome> outcomes = new ArrayList<>();
        while (outcomes.size() < commands.size()) {
            int endIndex = Math.min(commands.size(), outcomes.size() + MAX_COMMANDS_IN_FLIGHT);
            commands.subList(outcomes.size(), endIndex).stream()
                    .map(command -> sendRequest(leader, command))
                    .toList()
                    .forEach(reply -> outcomes.add(readOutcome(awaitReply(leader, reply))));
        }
        return outcomes;
    }

    /**
     * Hands leadership to {@code target}, or for null to the most current follower, and returns the new leader. The request is
     * repeated, because a follower that is briefly slow is refused, misses the transfer's timeout, or is replaced at once.
     */
    public NodeStatus transferLeadership(@Nullable NodeId target) {
        NodeStatus leader = queryLeader();
        long firstTerm = leader.term();
        long startNs = System.nanoTime();
        CommandOutcome outcome = CommandOutcome.OK;
        while (target == null ? leader.term() == firstTerm : !leader.node().equals(target)) {
            if (System.nanoTime() - startNs >= TRANSFER_TIMEOUT.toNanos()) {
                checkOutcome(outcome, "the transfer of leadership");
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        (target == null ? "no follower took" : target + " did not take") + " over from "
                                + leader.node());
            }
            outcome = requestTransfer(leader, target);
            leader = queryLeader();
        }
        return leader;
    }

    public List<SessionInfo> listSessions() {
        return callWithLeader(leader -> listSessions(leader.node()));
    }

    public List<SessionInfo> listSessions(NodeId matcher) {
        return streamItems(matcher, cursor -> Requests.createListSessions(cursor, /* allowsStale= */ false))
                .map(SessionInfo::decodeMessage)
                .toList();
    }

    public SessionInfo findSession(String senderCompId) {
        return callWithLeader(leader -> findSession(leader.node(), senderCompId));
    }

    public SessionInfo findSession(NodeId matcher, String senderCompId) {
        return listSessions(matcher).stream()
                .filter(session -> session.definition().senderCompId().equals(senderCompId))
                .findFirst()
                .orElseThrow(() ->
                        new CommandException(CommandException.REFUSED, "there is no session '" + senderCompId + "'"));
    }

    public List<InstrumentDefinition> listInstruments() {
        return callWithLeader(leader -> listInstruments(leader.node()));
    }

    public List<InstrumentDefinition> listInstruments(NodeId matcher) {
        return listInstrumentStates(matcher).stream()
                .map(ListedInstrument::definition)
                .toList();
    }

    public List<ListedInstrument> listInstrumentStates() {
        return callWithLeader(leader -> listInstrumentStates(leader.node()));
    }

    public List<ListedInstrument> listInstrumentStates(NodeId matcher) {
        return streamItems(matcher, Requests::createListInstruments)
                .map(item -> ListedInstrument.decodeMessage(item, 0))
                .toList();
    }

    public List<FirmInfo> listFirms() {
        return streamControls(FirmInfoDecoder.TEMPLATE_ID)
                .map(FirmInfo::decodeMessage)
                .toList();
    }

    public Optional<TradingCalendar> findCalendar() {
        return streamControls(DefineCalendarDecoder.TEMPLATE_ID)
                .map(item -> TradingCalendar.decodeMessage(item, 0))
                .findFirst();
    }

    /** Returns the ClosedDayInfo items of {@code matcher}. */
    public Stream<DirectBuffer> listClosedDays(NodeId matcher) {
        return streamItems(matcher, Requests::createListClosedDays);
    }

    /** Returns the unsplit items of the ResultPage that answers {@code request}. */
    public DirectBuffer readBytes(NodeId node, NodeRequest request) {
        return readPage(node, request).items();
    }

    /** Throws if the local credentials file lists this operator as read-only. */
    public void refuseReadOnlyRole(String description) {
        Optional<Credential> credential =
                config.createCredentials(NodeId.OPERATOR).keyring().get().findOwnCredential();
        if (credential.filter(own -> own.role() == Credential.Role.READ_ONLY).isPresent()) {
            checkOutcome(CommandOutcome.FORBIDDEN, description);
        }
    }

    /** Throws, with the exit code for {@code outcome}, unless it is OK. */
    public static void checkOutcome(CommandOutcome outcome, String description) {
        if (outcome == CommandOutcome.NOT_LEADER) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the leader changed during " + description + ", which was not applied");
        }
        if (outcome != CommandOutcome.OK) {
            String cause = switch (outcome) {
                case NOT_FOUND -> "its subject does not exist";
                case CONFLICT -> "it conflicts with the current state";
                case STALE_REVISION -> "other commands changed the definitions at the same time";
                case FORBIDDEN -> "the operator has the read-only role";
                default -> "it is invalid";
            };
            throw new CommandException(CommandException.REFUSED, description + " was refused: " + cause);
        }
    }

    @Override
    public void close() {
        loop.stop();
    }

    /** Requests a transfer, and waits a short time for the next leader, which another transfer may have chosen. */
    private CommandOutcome requestTransfer(NodeStatus oldLeader, @Nullable NodeId target) {
        CommandOutcome outcome = requestOutcome(
                oldLeader.node(), Requests.createTransferLeadership(target == null ? ANY_FOLLOWER : target.index()));
        boolean isTemporary = outcome == CommandOutcome.NOT_LEADER
                || (outcome == CommandOutcome.CONFLICT && config.matchers().size() > 1);
        if (!isTemporary) {
            checkOutcome(outcome, "the transfer of leadership");
        }
        Polling.waitUntil(
                () -> queryMatchers()
                        .findLeader()
                        .filter(leader -> leader.term() > oldLeader.term())
                        .isPresent(),
                STATUS_TIMEOUT);
        return outcome;
    }

    private NodeStatus waitForLeader(Predicate<NodeStatus> condition, String failure) {
        ClusterStatus status = Polling.pollUntil(
                this::queryMatchers,
                sample -> sample.findLeader().filter(condition).isPresent(),
                LEADER_TIMEOUT);
        String problems = status.describeProblems();
        return status.findLeader()
                .filter(condition)
                .orElseThrow(() -> new CommandException(
                        CommandException.UNAVAILABLE, problems.isEmpty() ? failure : failure + ": " + problems));
    }

    private ClusterStatus queryNodes(List<NodeId> nodes, Duration timeout) {
        List<CompletableFuture<NodeStatus>> replies = nodes.stream()
                .map(node -> config.isRetiredMatcher(node)
                        ? CompletableFuture.completedFuture(NodeStatus.createUnreachable(
                                node, "retired; `holdfast replace-matcher` gives its ID to a new host"))
                        : sendRequest(node, OperatorLinks.STATUS_COMMAND_ID, Requests.createQueryNode(), timeout)
                                .handle((reply, failure) -> failure == null
                                        ? NodeStatus.decodeMessage(node, reply)
                                        : NodeStatus.createUnreachable(node, describeFailure(failure))))
                .toList();
        return new ClusterStatus(replies.stream()
                .map(CompletableFuture::join)
                .map(this::addCertificateProblem)
                .toList());
    }

    /** A node closes the connection without a cause if this command's own certificate is not valid. */
    private NodeStatus addCertificateProblem(NodeStatus node) {
        TlsSettings tls = config.linkTls();
        if (tls == null || node.state() != null) {
            return node;
        }
        return linkValidity
                .updateAndGet(validity -> validity == null ? tls.readValidity() : validity)
                .findProblem(Instant.now())
                .map(problem -> NodeStatus.createUnreachable(node.node(), "this command's link_tls " + problem))
                .orElse(node);
    }

    /** Requests each page when the stream reaches it. */
    Stream<DirectBuffer> streamItems(NodeId node, LongFunction<NodeRequest> pageRequest) {
        return Stream.iterate(
                        readPage(node, pageRequest.apply(0)),
                        Objects::nonNull,
                        page -> page.nextCursor() == 0 ? null : readPage(node, pageRequest.apply(page.nextCursor())))
                .flatMap(page -> Messages.splitItems(page.items()).stream());
    }

    private Stream<DirectBuffer> streamControls(int templateId) {
        return callWithLeader(leader ->
                        streamItems(leader.node(), Requests::createListControls).toList())
                .stream()
                .filter(item -> Messages.getTemplateId(item, 0) == templateId);
    }

    /** Requests one page without waiting. The result is empty if {@code node} sends none within {@code timeout}. */
    public CompletableFuture<List<DirectBuffer>> requestItems(NodeId node, NodeRequest request, Duration timeout) {
        return sendRequest(node, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), request, timeout)
                .thenApply(reply -> List.<DirectBuffer>copyOf(
                        Messages.splitItems(decodePage(node, reply).items())))
                .exceptionally(_ -> List.of());
    }

    Page readPage(NodeId node, NodeRequest request) {
        return decodePage(node, awaitReply(node, sendRequest(node, request)));
    }

    private static Page decodePage(NodeId node, DirectBuffer reply) {
        if (Messages.getTemplateId(reply, 0) != ResultPageDecoder.TEMPLATE_ID) {
            if (readOutcome(reply) == CommandOutcome.FORBIDDEN) {
                checkOutcome(CommandOutcome.FORBIDDEN, "the request to " + node);
            }
            throw new UnservedRequestException(node + " cannot serve the listing: " + readOutcome(reply));
        }
        ResultPageDecoder decoder = new ResultPageDecoder().wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder());
        DirectBuffer payload = new UnsafeBuffer();
        decoder.wrapItems(payload);
        return new Page(payload, decoder.nextCursor());
    }

    /** The ID is random, because it passes through the log, where the commands of all operators meet. */
    private CompletableFuture<DirectBuffer> sendRequest(NodeId node, NodeRequest request) {
        return sendRequest(node, ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE), request, REQUEST_TIMEOUT);
    }

    private CompletableFuture<DirectBuffer> sendRequest(
            NodeId node, long commandId, NodeRequest request, Duration timeout) {
        CompletableFuture<DirectBuffer> reply = new CompletableFuture<>();
        OperatorLinks.Request pending = new OperatorLinks.Request(
                commandId,
                request.encodeMessage(commandId),
                reply,
                loop.getClock().getNanoTime(),
                timeout.toNanos());
        loop.execute(() -> links.addRequest(node, pending));
        // This bounds a request whose handshake makes progress and never ends.
        return reply.orTimeout(timeout.plus(REQUEST_TIMEOUT).toNanos(), TimeUnit.NANOSECONDS);
    }

    private static DirectBuffer awaitReply(NodeId node, CompletableFuture<DirectBuffer> reply) {
        try {
            return reply.join();
        } catch (CompletionException e) {
            throw new UnservedRequestException(
                    "the request to " + node + " has no known outcome: " + describeFailure(e.getCause()));
        }
    }

    private static CommandOutcome readOutcome(DirectBuffer reply) {
        return readResult(reply).outcome();
    }

    private static CommandResult readResult(DirectBuffer reply) {
        CommandResultDecoder result =
                new CommandResultDecoder().wrapAndApplyHeader(reply, 0, new MessageHeaderDecoder());
        return new CommandResult(result.outcome(), Math.max(0, result.affectedCount()));
    }

    private static String describeFailure(@Nullable Throwable failure) {
        return failure == null || failure instanceof TimeoutException
                ? "no reply before the timeout"
                : String.valueOf(failure.getMessage());
    }
}
