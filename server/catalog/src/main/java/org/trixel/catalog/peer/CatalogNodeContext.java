package org.trixel.catalog.peer;

import com.google.common.collect.EvictingQueue;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.raft.RaftVoter;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.ProposeReply;
import org.trixel.catalog.v1.Testimony;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.protocol.security.Revocations;

/**
 * The state that the parts of one node's catalog share: the node's identity, its replica, its Ratis server while it
 * runs one, and the queues in which proposals wait while it leads. {@code RatisCatalog} builds one and passes it to
 * each part. Thread-safe.
 */
public final class CatalogNodeContext {

    private static final int MAX_UNKNOWN_CALLERS = 16;

    private final Queue<Member> callers = EvictingQueue.create(MAX_UNKNOWN_CALLERS);
    private final AtomicReference<@Nullable Member> leadingCaller = new AtomicReference<>();
    private final BlankCallers blankCallers = new BlankCallers();
    private final SiteDistances distances = new SiteDistances();
    private final SeedMembers seedMembers;
    private final List<String> federationText;
    private final long federationHash;
    private final Member self;
    private final NodeIdentity identity;
    private final HeldPieces pieces;
    private final CatalogReplica replica;
    private final SeatOffer offer;
    private final ProposalAdmission proposals;
    private final RecoveryInbox recovery;
    private final Revocations revocations;
    private volatile @Nullable RaftVoter voter;
    private volatile @Nullable Testimony testimonyAtRest;
    private volatile @Nullable Member callerAhead;
    private volatile @Nullable Member unknownLeader;
    private volatile @Nullable Member rivalLeader;

    public CatalogNodeContext(
            SeedMembers seedMembers,
            Member self,
            NodeIdentity identity,
            HeldPieces pieces,
            CatalogReplica replica,
            Revocations revocations,
            SeatOffer offer,
            Executor threads) {
        this.seedMembers = seedMembers;
        this.federationText = textOf(seedMembers.initialMembers());
        this.federationHash = Hashing.sha256()
                .hashString(String.join("\n", federationText), StandardCharsets.UTF_8)
                .asLong();
        this.self = self;
        this.identity = identity;
        this.pieces = pieces;
        this.replica = replica;
        replica.setFoundingFormat(
                () -> identity.bootstrap().map(StateFormat::atFounding).orElse(StateFormat.OLDEST));
        this.offer = offer;
        this.proposals = new ProposalAdmission(this::append, replica::lastApplyTime, threads);
        this.recovery = new RecoveryInbox(identity);
        this.revocations = revocations;
    }

    public SeedMembers seedMembers() {
        return seedMembers;
    }

    /** The members, as far as the replica knows. A new node is not among them until it has caught up. */
    public Federation federation() {
        return replica.view().federation();
    }

    /** The nodes that the replica or the configuration knows of, and the {@link #callerAhead}, unless they are known to have left. */
    public List<Member> known() {
        Federation federation = federation();
        return Stream.of(federation.members().stream(), seedMembers.joined().stream(), callerAhead().stream())
                .flatMap(members -> members)
                .distinct()
                .filter(member -> !isRemoved(member))
                .toList();
    }

    /** Remembers a caller that this node does not know. It may have joined, and taken a seat, while this one was away. */
    synchronized void noteCaller(Member caller) {
        if (isUnknown(caller) && !callers.contains(caller)) {
            callers.add(caller);
        }
    }

    public synchronized List<Member> unknownCallers() {
        return callers.stream().filter(this::isUnknown).toList();
    }

    private boolean isUnknown(Member member) {
        return federation().find(member.name()).isEmpty()
                && !seedMembers.joined().contains(member);
    }

    /** The last node to call that had come further, and has no seat that this one knows of. It may know of later ones. */
    Optional<Member> callerAhead() {
        return Optional.ofNullable(callerAhead);
    }

    /** A node that called as the leader of this catalog, though the replica does not have it as a member. */
    public Optional<Member> unknownLeader() {
        return Optional.ofNullable(unknownLeader)
                .filter(leader -> federation().find(leader.name()).isEmpty());
    }

    /**
     * A node that called as the leader of a catalog that was founded apart from this one. Only this federation's nodes can
     * call, so one of the two is a second catalog. It is this one, if it lacks that node or is the shorter.
     */
    public Optional<Member> rivalLeader() {
        return Optional.ofNullable(rivalLeader);
    }

    /** The last node to call as a leader since this was last asked, unless Raft has it as this node's leader. */
    public Optional<Member> takeLeadingCaller() {
        return Optional.ofNullable(leadingCaller.getAndSet(null))
                .filter(caller -> !caller.name().equals(leader()));
    }

    void noteProgressOf(DescribePeerRequest request) {
        if (request.getAskerLeads()) {
            leadingCaller.set(MemberRegistry.memberOf(request.getAskerAddress()));
        }
        Bootstrap own = identity.bootstrap().orElse(null);
        if (own == null || request.getAskerOrigin().isEmpty()) {
            return;
        }
        Member caller = MemberRegistry.memberOf(request.getAskerAddress());
        if (!CatalogLineage.origin(own).equals(request.getAskerOrigin())) {
            if (request.getAskerLeads()
                    && voter().filter(RaftVoter::leads).isPresent()
                    && (federation().find(caller.name()).isEmpty() || request.getAskerIndex() > replica.index())) {
                rivalLeader = caller;
            }
            return;
        }
        if (request.getAskerIndex() > replica.index() && !voters().contains(caller)) {
            callerAhead = caller;
        }
        if (request.getAskerLeads()
                && request.getRecovery().equals(own.getRecovery())
                && federation().find(caller.name()).isEmpty()) {
            unknownLeader = caller;
        }
    }

    /** What this node can say of its Raft log. Empty while Ratis starts or stops. */
    public Optional<Testimony> testimony() {
        Optional<RaftVoter> running = voter();
        return (running.isPresent() ? running.get().testimony() : Optional.ofNullable(testimonyAtRest))
                .filter(testimony -> testimony.getDisk().equals(identity.seat().disk()));
    }

    /** For the time that Ratis does not run. */
    public void setTestimony(@Nullable Testimony testimony) {
        this.testimonyAtRest = testimony;
    }

    /** By the replica, or by a revocation, which may be ahead of it. */
    public boolean isRemoved(Member member) {
        return federation().hasLeft(member) || revocations.contains(member.name());
    }

    /** The members on this node's host whose removal is signed, as after a recovery from a backup. None before format 8. */
    public List<String> removedPredecessors() {
        return federation().members().stream()
                .filter(member ->
                        Feature.REMOVED_PREDECESSORS.isIn(replica().view().format())
                                && member.host().equals(self.host())
                                && isRemoved(member))
                .map(Member::name)
                .toList();
    }

    /** The error with which a node stops once it has left the federation. */
    public TrixelException hasLeftError() {
        return new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "Node %s has left the federation, which no longer needs its data. Its machine can join again, as a new node.",
                        self)
                .causedBy(new FormerMember());
    }

    /** The error with which a node stops if its catalog is corrupt and it has no peer to copy from. */
    public TrixelException unrecoverableError(String reason) {
        return new TrixelException(
                ErrorCode.IO_FAILURE,
                "The catalog on node %s is corrupt, and no node that it knows has another. %s. If nodes have joined since"
                        + " its configuration was written, give it the current one. If not, restore its data folder from a"
                        + " backup.",
                self,
                reason);
    }

    public Member self() {
        return self;
    }

    public NodeIdentity identity() {
        return identity;
    }

    public HeldPieces pieces() {
        return pieces;
    }

    /** Whether this node or a peer holds pieces, which an empty catalog would have swept. */
    public boolean knowsOfPieces(Collection<Description> answers) {
        return pieces.exist() || answers.stream().anyMatch(Description::getHoldsPieces);
    }

    public CatalogReplica replica() {
        return replica;
    }

    /** The voters as far as the replica knows, which may be out of date. */
    public List<Member> voters() {
        return replica.view().voters();
    }

    public SeatOffer offer() {
        return offer;
    }

    public RecoveryInbox recovery() {
        return recovery;
    }

    public Revocations revocations() {
        return revocations;
    }

    /** Present while this node runs Ratis. */
    public Optional<RaftVoter> voter() {
        return Optional.ofNullable(voter);
    }

    public void setVoter(@Nullable RaftVoter voter) {
        this.voter = voter;
    }

    /**
     * The leader's name if this node's own Ratis knows it, and else empty. A name heard from a peer is never passed on.
     */
    public String leader() {
        return voter().flatMap(RaftVoter::leader).orElse("");
    }

    public List<String> federationText() {
        return federationText;
    }

    long federationHash() {
        return federationHash;
    }

    public SiteDistances distances() {
        return distances;
    }

    public BlankCallers blankCallers() {
        return blankCallers;
    }

    /** A federation as a bootstrap records it. */
    public static List<String> textOf(Federation initialMembers) {
        Tiling tiling = initialMembers.tilings().base();
        Map<String, String> racks = initialMembers.racksByName();
        return Stream.concat(
                        Stream.of("tiles of level %d and %d ms".formatted(tiling.level(), tiling.bucketMillis())),
                        initialMembers.members().stream()
                                .map(member -> "node %s of site %s at %s, ports %d and %d%s"
                                        .formatted(
                                                member.name(),
                                                member.site(),
                                                member.host(),
                                                member.port(),
                                                member.raftPort(),
                                                racks.containsKey(member.name())
                                                        ? ", in rack " + racks.get(member.name())
                                                        : "")))
                .map(CatalogNodeContext::withAsciiDigits)
                .toList();
    }

    /** Whether this node's configuration is the one with which that catalog was founded, in whatever locale. */
    public boolean isConfiguredLike(Bootstrap bootstrap) {
        return federationText.equals(bootstrap.getFederationList().stream()
                .map(CatalogNodeContext::withAsciiDigits)
                .toList());
    }

    private static String withAsciiDigits(String text) {
        StringBuilder plain = new StringBuilder();
        text.codePoints().forEach(c -> plain.appendCodePoint(Character.isDigit(c) ? '0' + Character.digit(c, 10) : c));
        return plain.toString();
    }

    /** See {@link ProposalQueue#submit}. */
    CompletableFuture<ProposeReply> propose(Proposal proposal) {
        return Feature.SHARED_CONFIRMATIONS.isIn(replica.view().format())
                ? proposals.submitToShare(proposal, replica.view().federation())
                : proposals.submit(proposal);
    }

    /** May block while Raft's queue is full. */
    private CompletableFuture<ProposeReply> append(Proposal proposal) {
        Optional<RaftVoter> leading = voter().filter(RaftVoter::leads);
        try {
            CompletableFuture<OptionalLong> index = leading.isPresent() && ProposalCodec.isKnown(proposal)
                    ? leading.get().append(proposal)
                    : CompletableFuture.completedFuture(OptionalLong.empty());
            return index.thenApply(committed -> {
                ProposeReply.Builder reply = ProposeReply.newBuilder().setLeader(leader());
                committed.ifPresent(reply::setIndex);
                return reply.build();
            });
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
