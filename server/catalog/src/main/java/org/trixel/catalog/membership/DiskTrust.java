package org.trixel.catalog.membership;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.peer.CatalogNodeContext;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.raft.DiskMark;
import org.trixel.catalog.raft.VoterStates;
import org.trixel.catalog.v1.Bootstrap;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.DiskMarkRecord;
import org.trixel.catalog.v1.Testimony;
import org.trixel.catalog.v1.VoterState;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.IdleTimeout;

/**
 * Finds out, for {@link VoterSupervisor}, whether this node's disk remembers all that it promised as a voter. Its
 * {@link DiskMark} proves or disproves that. Without a mark it takes a {@link VoterSurvey}, and this class says for
 * whom that waits. For one thread, but for {@link #waitsFor} and {@link #permit}.
 */
final class DiskTrust {
    private static final Logger LOG = LoggerFactory.getLogger(DiskTrust.class);

    /** For a leader to call, if all the seats that this node knows of are as old as its own. Leaders call every second. */
    private static final Duration TIME_TO_BE_CALLED = Duration.ofSeconds(6);

    private static final String UNPROVEN = "It cannot tell whether its disk is an old copy, as after a reboot";

    private final CatalogNodeContext node;
    private final Path folder;
    /** The nodes that have answered, and had come no further than this one. */
    private final Set<Member> noFurther = ConcurrentHashMap.newKeySet();

    private final ResumePermit permit = new ResumePermit(this::isAccountedFor);

    private final Set<String> everAwaited = new HashSet<>();

    private @Nullable IdleTimeout timeToBeCalled;
    private volatile String waitsFor = "";
    private boolean hasVoted;

    /** @param folder has a folder for each seat */
    DiskTrust(CatalogNodeContext node, Path folder) {
        this.node = node;
        this.folder = folder;
    }

    /**
     * Compares the disk with its mark, once for each time that Ratis stops, and lets the peers know.
     *
     * @throws IOException if the log cannot be read
     */
    Testimony examine(Bootstrap bootstrap) throws IOException {
        Optional<Testimony> known = node.testimony();
        if (known.isPresent()) {
            return known.get();
        }
        Testimony testimony = read(bootstrap);
        node.setTestimony(testimony);
        return testimony;
    }

    /** Whether a new reading shows all that the mark says, whatever an earlier one found. */
    boolean readsAsProven(Bootstrap bootstrap) {
        try {
            return read(bootstrap).getStanding() == Testimony.Standing.PROVEN;
        } catch (IOException _) {
            return false;
        }
    }

    private Testimony read(Bootstrap bootstrap) throws IOException {
        String disk = node.identity().seat().disk();
        Optional<DiskMarkRecord> mark = new DiskMark(disk)
                .read()
                .filter(its -> List.of("", bootstrap.getId()).contains(its.getBootstrapId()));
        VoterStates.restoreEmptiedVote(bootstrap, folder.resolve(disk), mark);
        VoterState state = VoterStates.read(
                bootstrap, folder.resolve(disk), node.replica().head().getSeatsList());
        Testimony.Standing standing = mark.map(its -> standingBy(its, state)).orElse(Testimony.Standing.UNPROVEN);
        Testimony.Builder testimony = Testimony.newBuilder().setDisk(disk).setStanding(standing);
        if (standing != Testimony.Standing.LOST) {
            testimony.setState(state);
        }
        return testimony.build();
    }

    /** Tells the peers not to wait for this disk. */
    void condemn(Map<Member, Description> answers) {
        node.setTestimony(Testimony.newBuilder()
                .setDisk(node.identity().seat().disk())
                .setStanding(Testimony.Standing.LOST)
                .build());
        List<String> silent = node.voters().stream()
                .filter(voter -> !voter.equals(node.self()) && !answers.containsKey(voter))
                .map(Member::name)
                .toList();
        await("Its disk is old or damaged, so the other voters must elect a leader without it", silent);
    }

    /** The floor for an unproven disk. Empty while that cannot be known. */
    Optional<VoterState> floor(Map<Member, Description> answers) {
        noFurther.addAll(Maps.filterValues(
                        answers, answer -> answer.getIndex() <= node.replica().index())
                .keySet());
        Map<String, Description> byName = new HashMap<>();
        answers.forEach((member, answer) -> byName.put(member.name(), answer));
        node.testimony()
                .ifPresent(own -> byName.put(
                        node.self().name(),
                        Description.newBuilder()
                                .setDisk(own.getDisk())
                                // Only its log counts. The default, 0, would be ahead of an empty one.
                                .setIndex(-1)
                                .setTestimony(own)
                                .build()));
        return switch (new VoterSurvey(byName).outcome()) {
            case VoterSurvey.Floor(VoterState floor, boolean isWitnessed) ->
                isWitnessed || standsUnwitnessed(floor, answers) ? Optional.of(floor) : Optional.empty();
            case VoterSurvey.Awaited(var nodes) -> {
                everAwaited.addAll(nodes);
                await(UNPROVEN, nodes);
                yield Optional.empty();
            }
        };
    }

    private boolean standsUnwitnessed(VoterState floor, Map<Member, Description> answers) {
        if (floor.getLastIndex() < 0 && node.knowsOfPieces(answers.values())) {
            say(CatalogBootstrap.CATALOG_IS_LOST);
            return false;
        }
        return !mayBeOutgrown(floor) && (!needsOperator(floor) || isResumed());
    }

    /**
     * A full-sized federation must return unaided from a loss of power. Its log may show that before its replica does. And a
     * process that has drawn its disk's incarnation, or voted with it, has not been through a reboot since, mark or no mark.
     */
    private boolean needsOperator(VoterState floor) {
        boolean isFullSize = floor.getSeatsCount() >= InitialVoters.MAX_SEATS
                || node.replica().view().seatPlan().copyRule().isFullSize();
        return !isFullSize && !hasVoted && !node.identity().isDiskDrawnSinceStart();
    }

    private boolean isResumed() {
        if (!permit.isGranted()) {
            say(UNPROVEN + ". It waits for an operator to run 'trixel resume'");
            return false;
        }
        List<String> lacking = permit.lacking();
        if (!lacking.isEmpty()) {
            await("Its catalog lacks members that the operator lists, as after a restore", lacking);
        }
        return lacking.isEmpty();
    }

    private boolean isAccountedFor(String name) {
        return node.federation().find(name).isPresent()
                || node.revocations().contains(name)
                || node.known().stream()
                        .anyMatch(member ->
                                member.name().equals(name) && (noFurther.contains(member) || isDisplaced(member)));
    }

    ResumePermit permit() {
        return permit;
    }

    /** Notes that Ratis has run as an ordinary voter. */
    void noteVoting() {
        hasVoted = true;
    }

    /**
     * Whether all the disks that answer may be from before nodes joined that have the catalog now. Such nodes call, or
     * are in the configuration. A proven disk or two do not rule that out, since their nodes may have been down.
     * And while the seats are few, a promised loss may take them all, and leave the latest entries to members without one.
     */
    private boolean mayBeOutgrown(VoterState floor) {
        if (timeToBeCalled == null) {
            timeToBeCalled = new IdleTimeout(TIME_TO_BE_CALLED);
        }
        boolean mayYetBeCalled = !timeToBeCalled.isOver();
        boolean seatsAreFew = floor.getSeatsCount() == 1
                || floor.getSeatsCount() < node.replica().view().seatPlan().seats();
        List<String> unheard = node.known().stream()
                .filter(member -> seatsAreFew || !node.federation().members().contains(member))
                .filter(member -> !noFurther.contains(member) && !isDisplaced(member))
                .filter(member -> !member.equals(node.self()))
                .map(Member::name)
                .toList();
        if (!unheard.isEmpty()) {
            await(UNPROVEN, unheard);
        }
        return mayYetBeCalled || !unheard.isEmpty();
    }

    /** A name that is no member's, and whose address is another's, as after a repeated {@code member join}, cannot answer. */
    private boolean isDisplaced(Member member) {
        return !node.federation().members().contains(member)
                && Stream.concat(Stream.of(node.self()), noFurther.stream())
                        .anyMatch(other -> other.host().equals(member.host()) && other.port() == member.port());
    }

    /** A survey needs all its answers at once, and the usual contacts lack seats that the replica has yet to hear of. */
    List<Member> whomToAsk(List<Member> contacts) {
        return Stream.concat(
                        contacts.stream(),
                        node.known().stream()
                                .filter(member -> everAwaited.contains(member.name()) && !member.equals(node.self())))
                .distinct()
                .toList();
    }

    /** Why this node does not vote yet, and for whom it waits. Empty if it does not wait. */
    String waitsFor() {
        return waitsFor;
    }

    void stopWaiting() {
        waitsFor = "";
    }

    /** Nobody else can have what a lone node's backup lacks. */
    private static Testimony.Standing standingBy(DiskMarkRecord mark, VoterState state) {
        if (VoterStates.covers(state, mark.getState())) {
            return Testimony.Standing.PROVEN;
        }
        return mark.getHasPeers() ? Testimony.Standing.LOST : Testimony.Standing.UNPROVEN;
    }

    private void await(String reason, Collection<String> nodes) {
        say("%s. It waits for %s"
                .formatted(reason, nodes.isEmpty() ? "the catalog's leader" : String.join(", ", nodes)));
    }

    private void say(String text) {
        if (!text.equals(waitsFor)) {
            LOG.warn("{} does not vote yet. {}.", node.self(), text);
        }
        waitsFor = text;
    }
}
