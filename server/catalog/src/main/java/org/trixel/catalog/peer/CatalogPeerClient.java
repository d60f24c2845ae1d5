package org.trixel.catalog.peer;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Channel;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.migration.EarlierLog;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.CatalogPeerGrpc;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Standing;
import org.trixel.catalog.v1.SurveyRequest;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.LocalHealth;

/**
 * The gRPC client for other nodes' {@link CatalogService}. It asks peers to describe themselves (their bootstrap, their
 * log index and their leader), offers and withdraws seats for the leader, and makes the calls of {@link CommandWriter}
 * and {@link LogFetcher}. Every call made here has a deadline, since a frozen node neither answers nor hangs up.
 * Thread-safe.
 */
public final class CatalogPeerClient {
    private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(1);
    /** The callee may first have to finish a write that times out, and to read its log. */
    private static final Duration SURVEY_TIMEOUT = Duration.ofSeconds(20);

    private static final int OTHERS_ASKED = 5;
    private static final int SAMPLE_SIZE = 3;
    private static final int MAX_ASKED_IN_TURN = 7;

    /** As many as one site has. */
    private static final int MAX_ASKED_AT_A_RESTART = 5;

    /** With no more members than this, a voter can afford a handshake with each. */
    private static final int MAX_UNCROWDED = 2 * InitialVoters.MAX_SEATS;

    /** Voters that start together need some seconds of their cores for an election. A crowd leaves them those. */
    private static final Duration START_UP = Duration.ofSeconds(30);

    private static final int MISSES_BEFORE_ASKING_ALL = 5;

    private final AtomicInteger misses = new AtomicInteger();
    private final IdleTimeout startUp = new IdleTimeout(START_UP);
    private final StrangerBackoff strangers = new StrangerBackoff();
    private final CatalogNodeContext node;
    private final Function<Member, Channel> channels;
    private final LocalHealth health;

    public CatalogPeerClient(CatalogNodeContext node, Function<Member, Channel> channels, LocalHealth health) {
        this.health = health;
        this.node = node;
        this.channels = channels;
    }

    /**
     * The other voters that the replica knows of, and a few nodes at random: all those voters may be gone for good, and
     * their seats elsewhere, even with nodes that this one knows only because they have called it.
     */
    public List<Member> contacts() {
        List<Member> voters = node.voters();
        List<Member> others = new ArrayList<>(node.known());
        others.addAll(node.unknownCallers());
        others.removeAll(voters);
        Collections.shuffle(others);
        return Stream.of(
                        voters.stream(),
                        node.callerAhead().filter(others::contains).stream(),
                        others.stream().limit(OTHERS_ASKED))
                .flatMap(members -> members)
                .distinct()
                .filter(member -> !member.equals(node.self()))
                .toList();
    }

    /** @param leader its name; empty if it is not known */
    VoterChoice voterChoice(String leader) {
        List<Member> voters =
                node.voters().stream().filter(voter -> !node.isRemoved(voter)).toList();
        return VoterChoice.of(node.self(), node.federation(), voters, leader);
    }

    /** Whether this node is one of so many without a seat that they must not all call every voter. */
    public boolean isInCrowd() {
        return node.federation().members().size() > MAX_UNCROWDED
                && !node.voters().contains(node.self());
    }

    /** Whether it is in a crowd, and has only just restarted or heard of the bootstrap, as all other nodes may have. */
    public boolean isStartingInCrowd() {
        if (node.identity().bootstrap().isEmpty()) {
            startUp.progressed();
            return false;
        }
        return !startUp.isOver() && isInCrowd() && !isRegistered();
    }

    private boolean isRegistered() {
        return node.replica().isRegistered(node.identity().registration());
    }

    /**
     * Asks the {@link #contacts}. A node in a crowd first asks voters until three have answered, and no more if those
     * are of one catalog, and one has what it needs. Fewer would not do, since a removed node may still answer.
     */
    public Map<Member, Description> describeContacts(
            BiPredicate<Member, Description> enough, Predicate<Description> isNeeded) throws InterruptedException {
        if (isInCrowd()) {
            Map<Member, Description> answers = describeAFewVoters();
            if (answers.size() < SAMPLE_SIZE && !takeTurnToAskAll()) {
                return Map.of();
            }
            if (answers.size() >= SAMPLE_SIZE
                    && answers.values().stream()
                                    .map(Description::getBootstrapId)
                                    .distinct()
                                    .count()
                            == 1
                    && answers.values().stream().anyMatch(isNeeded)) {
                return answers;
            }
        }
        return describe(contacts(), enough);
    }

    /** Voters that are late may have too many handshakes already. */
    private boolean takeTurnToAskAll() {
        return isRegistered() || (!isStartingInCrowd() && misses.incrementAndGet() % MISSES_BEFORE_ASKING_ALL == 0);
    }

    /** One more at each try. A voter may be late because of handshakes, and asking all would add to those. */
    private Map<Member, Description> describeAFewVoters() throws InterruptedException {
        List<Member> voters = voterChoice("").all();
        Map<Member, Description> answers = new LinkedHashMap<>();
        int most = isStartingInCrowd() ? MAX_ASKED_AT_A_RESTART : MAX_ASKED_IN_TURN;
        for (int count = SAMPLE_SIZE; count <= most && answers.size() < SAMPLE_SIZE; count++) {
            answers.putAll(describe(voters.stream()
                    .limit(count)
                    .filter(voter -> !answers.containsKey(voter))
                    .toList()));
        }
        return answers;
    }

    /**
     * Whether any of a few contacts has news: the first voter, and others at random. A waiting node polls by this, as
     * in gossip, and only then asks all its contacts. If all waiting nodes kept asking all others, the calls would grow
     * with the square of their number, and starve the bootstrap or the election that they wait for.
     */
    public boolean sampleHasNews(Predicate<Description> isNews) throws InterruptedException {
        if (isInCrowd()) {
            return ownVoterHasNews(isNews);
        }
        List<Member> contacts = new ArrayList<>(contacts());
        if (contacts.size() <= SAMPLE_SIZE) {
            // Asking them all costs no more.
            return true;
        }
        Collections.shuffle(contacts.subList(1, contacts.size()));
        return describe(contacts.subList(0, SAMPLE_SIZE), (_, answer) -> isNews.test(answer)).values().stream()
                .anyMatch(isNews);
    }

    /** The voters poll each other, so a node in a crowd need seldom ask any but its own. */
    private boolean ownVoterHasNews(Predicate<Description> isNews) throws InterruptedException {
        List<Description> answers = new ArrayList<>();
        for (Member voter : voterChoice("").all().stream().limit(2).toList()) {
            if (answers.isEmpty()) {
                answers.addAll(describe(List.of(voter)).values());
            }
        }
        if (strangers.takeTurn(/* isLonely= */ answers.isEmpty())) {
            List<Member> contacts = contacts();
            Member stranger = contacts.get(ThreadLocalRandom.current().nextInt(contacts.size()));
            answers.addAll(describe(Stream.concat(Stream.of(stranger), node.callerAhead().stream())
                            .distinct()
                            .toList())
                    .values());
        }
        boolean hasNews = answers.stream().anyMatch(isNews);
        if (hasNews) {
            strangers.reset();
        }
        return hasNews;
    }

    /** Asks them all at once, and returns the answers that come within a second, or a few on a starved machine. */
    public Map<Member, Description> describe(List<Member> members) throws InterruptedException {
        return describe(members, (_, _) -> false);
    }

    /** Returns early once an answer is {@code enough}. */
    Map<Member, Description> describe(List<Member> members, BiPredicate<Member, Description> enough)
            throws InterruptedException {
        return ask(members, question().build(), enough);
    }

    /** For the bootstrap node. As {@link #describe}, but the answers have their {@link BlankCallers}. */
    public Map<Member, Description> describeWithCallers(List<Member> members) throws InterruptedException {
        return ask(members, question().setWantsBlankCallers(true).build(), (_, _) -> false);
    }

    /** For the leader. As {@link #describe}, but also asks these nodes to start Ratis. */
    public Map<Member, Description> offerSeats(List<Member> members) throws InterruptedException {
        return ask(members, question().setOffersSeat(true).build(), (_, _) -> false);
    }

    /** For the leader. Tells these nodes that they have stalled a change of seats. One may not hear of it. */
    public void withdrawSeats(List<Member> members, List<String> stalledSeats) throws InterruptedException {
        ask(
                members,
                question()
                        .setWithdrawsSeat(true)
                        .addAllStalledSeats(stalledSeats)
                        .build(),
                (_, _) -> false);
    }

    /** For a recovery. Asks them all at once, and returns the answers that come. */
    public Map<Member, Standing> survey(List<Member> members, SurveyRequest request) throws InterruptedException {
        Map<Member, CompletableFuture<Standing>> calls = Maps.toMap(
                members,
                member -> call(
                        member,
                        SURVEY_TIMEOUT,
                        (stub, reply) -> stub.survey(
                                request.toBuilder().setAddressee(member.name()).build(), reply)));
        Map<Member, Standing> answers = new LinkedHashMap<>();
        for (Map.Entry<Member, CompletableFuture<Standing>> call : calls.entrySet()) {
            try {
                answers.put(call.getKey(), call.getValue().get());
            } catch (ExecutionException _) {
                // It counts as silent.
            }
        }
        return answers;
    }

    /** Makes this node known to another, and does not wait for the answer. */
    public void greet(Member member) {
        var _ = glance(member);
    }

    /** The answer is unchecked, and so only a hint. */
    CompletableFuture<Description> glance(Member member) {
        return ask(member, question().build());
    }

    private CompletableFuture<Description> ask(Member member, DescribePeerRequest request) {
        DescribePeerRequest addressed =
                request.toBuilder().setAddressee(member.name()).build();
        return call(member, DESCRIBE_TIMEOUT, (stub, reply) -> stub.describe(addressed, reply));
    }

    private DescribePeerRequest.Builder question() {
        boolean lacksBootstrap = node.identity().bootstrap().isEmpty();
        return DescribePeerRequest.newBuilder()
                .setRecovery(node.identity()
                        .bootstrap()
                        .orElse(Bootstrap.getDefaultInstance())
                        .getRecovery())
                .setAskerOrigin(
                        node.identity().bootstrap().map(CatalogLineage::origin).orElse(""))
                .addAllRevoked(node.revocations().names())
                .setAskerIndex(node.replica().index())
                .setAskerLeads(node.voter().filter(RaftVoter::leads).isPresent())
                .setAsker(node.identity().registration())
                .setAskerAddress(MemberRegistry.encode(node.self(), MemberSettings.DEFAULT))
                .setAskerIsBlank(lacksBootstrap
                        && node.replica().index() < 0
                        && !node.pieces().exist())
                .setFederationHash(node.federationHash())
                .setWantsBootstrap(lacksBootstrap);
    }

    private Description spelledOut(Description answer) {
        if (!answer.getHasSameFederation()) {
            return answer;
        }
        return answer.toBuilder()
                .setBootstrap(answer.getBootstrap().toBuilder().addAllFederation(node.federationText()))
                .build();
    }

    private Map<Member, Description> ask(
            List<Member> members, DescribePeerRequest request, BiPredicate<Member, Description> enough)
            throws InterruptedException {
        BlockingQueue<Optional<Map.Entry<Member, Description>>> arrivals = new LinkedBlockingQueue<>();
        Map<Member, CompletableFuture<Description>> calls = Maps.toMap(members, member -> ask(member, request));
        calls.forEach((member, call) -> {
            var _ = call.whenComplete((answer, _) ->
                    arrivals.add(Optional.ofNullable(answer).map(_ -> Map.entry(member, spelledOut(answer)))));
        });
        // A node that has just started may have an old list of revocations, and a removed node may answer first.
        boolean hearsAll = !isRegistered();
        Map<Member, Description> answers = new LinkedHashMap<>();
        for (int left = calls.size(); left > 0; left--) {
            Map.Entry<Member, Description> arrival = arrivals.take().orElse(null);
            if (arrival != null) {
                node.revocations().addAll(arrival.getValue().getRevocationsList());
                answers.put(arrival.getKey(), arrival.getValue());
                if (!hearsAll && counts(arrival) && enough.test(arrival.getKey(), arrival.getValue())) {
                    break;
                }
            }
        }
        answers.keySet().removeIf(node::isRemoved);
        for (Description answer : answers.values()) {
            if (saysThisNodeHasLeft(answer)) {
                throw node.hasLeftError();
            }
            node.recovery().hearOf(new RecoveryInbox.Successor(answer.getSuccessor(), false));
        }
        answers.entrySet().removeIf(answer -> !counts(answer));
        return answers;
    }

    private boolean counts(Map.Entry<Member, Description> answer) {
        return !node.isRemoved(answer.getKey())
                && !isAcrossRecovery(answer.getValue())
                && !EarlierLog.isFromEarlierRelease(node.identity().bootstrap(), answer.getValue());
    }

    /** One of the two has yet to join a recovered catalog. Until it has, the other counts as silent. */
    private boolean isAcrossRecovery(Description answer) {
        return node.identity()
                .bootstrap()
                .filter(own -> CatalogLineage.origin(own).equals(answer.getOrigin())
                        && !own.getId().equals(answer.getBootstrapId()))
                .isPresent();
    }

    /** It cannot read that in the log, which is closed to it from then on. */
    private boolean saysThisNodeHasLeft(Description answer) {
        String bootstrap = node.identity().bootstrapId();
        return answer.getAskerHasLeft() && (bootstrap.isEmpty() || bootstrap.equals(answer.getBootstrapId()));
    }

    /**
     * The timeout is stretched on a starved machine. The result completes on a socket's thread; cancelling it cancels
     * the call.
     */
    <R> CompletableFuture<R> call(
            Member member, Duration timeout, BiConsumer<CatalogPeerGrpc.CatalogPeerStub, StreamObserver<R>> method) {
        CompletableFuture<R> result = new CompletableFuture<>();
        CatalogPeerGrpc.CatalogPeerStub stub = CatalogPeerGrpc.newStub(channel(member))
                .withExecutor(MoreExecutors.directExecutor())
                .withDeadlineAfter(health.stretch(timeout));
        method.accept(stub, new ClientResponseObserver<Object, R>() {
            @Override
            public void beforeStart(ClientCallStreamObserver<Object> call) {
                var _ = result.whenComplete((_, _) -> {
                    if (result.isCancelled()) {
                        call.cancel("The caller has given up", null);
                    }
                });
            }

            @Override
            public void onNext(R reply) {
                result.complete(reply);
            }

            @Override
            public void onError(Throwable failure) {
                result.completeExceptionally(failure);
            }

            @Override
            public void onCompleted() {}
        });
        return result;
    }

    Channel channel(Member member) {
        return channels.apply(member);
    }
}
