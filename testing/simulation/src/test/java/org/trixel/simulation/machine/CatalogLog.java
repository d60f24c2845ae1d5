package org.trixel.simulation.machine;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.trixel.catalog.peer.SharedConfirmations;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.raft.LogTails;
import org.trixel.catalog.state.BulkIngestRegistry;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.CostClass;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.LogTail;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.simulation.network.Links;
import org.trixel.simulation.network.Sockets;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;

/**
 * A model of the catalog's Raft log, which replaces Ratis and promises only what Raft does: one order of entries, and
 * no committed entry lost. A proposal may be lost, arrive late or be appended twice, and a node that cannot reach a
 * majority of voters can neither write to the log nor follow it.
 */
public final class CatalogLog {
    private final Host director;
    private final Dice dice;
    private final Links links;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, Host> nodes = new HashMap<>();
    private final Map<String, Semaphore> followers = new TreeMap<>();
    private final Map<String, Long> knownBoots = new HashMap<>();
    private final MemoryStore truthsStore = new MemoryStore();
    /** Is never behind. */
    private final CatalogReplica truth;

    private final List<Consumer<Command>> listeners = new ArrayList<>();
    private final List<Sockets.Tap> taps = new ArrayList<>();
    private final List<Hold> holds = new ArrayList<>();
    private List<Member> voters;
    private int elections;
    private boolean refusesReads;
    private Duration answerDelay = Duration.ZERO;
    private Optional<Duration> tick = Optional.empty();
    private List<Proposal> sharers = new ArrayList<>();

    /** Not a record, since two holds of one kind must be told apart. */
    private static final class Hold {
        final Command.KindCase kind;
        final List<Runnable> appends = new ArrayList<>();

        Hold(Command.KindCase kind) {
            this.kind = kind;
        }
    }

    public CatalogLog(Host director, Links links, Federation federation) {
        this.director = director;
        this.dice = director.world().dice();
        this.links = links;
        truth = new CatalogReplica(truthsStore, federation, 1, () -> {});
        voters = view().voters();
        seat(voters);
    }

    public CatalogView view() {
        return truth.view();
    }

    /** Which of a node's processes the catalog takes for its latest. */
    public long knownBootOf(Member node) {
        return knownBoots.getOrDefault(node.name(), 0L);
    }

    /** For reading only. */
    public IngestRegistry ingests() {
        return truth.ingests((_, _) -> {
            throw new UnsupportedOperationException();
        });
    }

    /** For reading only. */
    public BulkIngestRegistry bulkIngests() {
        return truth.bulkIngests((_, _) -> {
            throw new UnsupportedOperationException();
        });
    }

    /** Calls back at the moment when a command takes effect, or is refused. */
    public void onEntry(Consumer<Command> listener) {
        listeners.add(listener);
    }

    /** Shows each command as the steps "before KIND" and "after KIND" of its proposer. Returns what removes the tap. */
    public Runnable tap(Sockets.Tap tap) {
        taps.add(tap);
        return () -> taps.remove(tap);
    }

    /** Keeps proposals of one kind on their way, while others pass. Returns what lets them arrive, in any order. */
    public Runnable holdBack(Command.KindCase kind) {
        Hold hold = new Hold(kind);
        holds.add(hold);
        return () -> {
            holds.remove(hold);
            hold.appends.forEach(append -> director.after(dice.millis(0.1, 100), append));
        };
    }

    public boolean hasHeldBack(Command.KindCase kind) {
        return holds.stream().anyMatch(hold -> hold.kind == kind && !hold.appends.isEmpty());
    }

    /** Lets further proposals of a kind pass. Those that were held back stay so. */
    public void stopHolding(Command.KindCase kind) {
        holds.removeIf(hold -> hold.kind == kind);
    }

    /** From now on the leader merges the confirmations that arrive within this time, with the real code. */
    public void shareConfirmations(Duration within) {
        tick = Optional.of(within);
    }

    /** Leaves the log without a leader. Returns what undoes it. */
    public Runnable stall() {
        elections++;
        return () -> elections--;
    }

    /** Appends the registration at once. */
    void register(Host node, Registration start) {
        Command command = Command.newBuilder().setRegister(start).build();
        arrive(
                node,
                ProposalCodec.pack(command).toBuilder()
                        .setCommand(command.toByteString())
                        .setGzipped(false)
                        .build());
    }

    /** As a node with an empty disk gets it. */
    MemoryStore copyOfState() {
        truthsStore.sync();
        return truthsStore.afterCrash(dice);
    }

    /** Returns what is released at each new entry. */
    Semaphore join(Host node) {
        nodes.put(node.name(), node);
        followers.put(node.name(), new Semaphore(1));
        return followers.get(node.name());
    }

    void propose(Host from, Proposal proposal) {
        if (hasMajority(voter -> links.isOpen(from, voter)) && !links.breaks()) {
            Command command = commandOf(proposal);
            show("before", from, command);
            Runnable append = () -> arrive(from, proposal);
            holds.stream()
                    .filter(hold -> hold.kind == command.getKindCase())
                    .findFirst()
                    .ifPresentOrElse(
                            hold -> hold.appends.add(append),
                            () -> director.after(links.delay(from, director), append));
        }
    }

    private void arrive(Host from, Proposal proposal) {
        Proposal small = proposal.toBuilder().setCostClass(CostClass.SMALL).build();
        if (tick.isEmpty() || !SharedConfirmations.canShare(small)) {
            append(from, proposal);
            return;
        }
        sharers.add(small);
        if (sharers.size() == 1) {
            director.after(tick.get(), () -> endTick(from));
        }
    }

    /** Other writes may pass the shared entry on its way into the log, and later confirmations too. */
    private void endTick(Host firstProposer) {
        Proposal shared = SharedConfirmations.merge(sharers);
        sharers = new ArrayList<>();
        if (shared.getMergedIdsCount() > 1) {
            director.world().count("confirmations shared an entry");
        }
        director.after(dice.millis(0.1, 500), () -> append(firstProposer, shared));
    }

    private void show(String when, Host proposer, Command command) {
        taps.forEach(tap -> tap.sent(proposer, proposer, when + " " + command.getKindCase(), command));
    }

    private static Command commandOf(Proposal proposal) {
        return KeyValueStore.parse(proposal.getCommand().toByteArray(), Command.parser());
    }

    /** The first that runs and that this one hears. Under a partition, several may think so. */
    boolean seemsToLead(Host voter) {
        return voters.stream()
                .map(member -> nodes.get(member.name()))
                .filter(Objects::nonNull)
                .filter(other -> other.isRunning() && links.isOpen(other, voter) && reaches(other))
                .findFirst()
                .equals(Optional.of(voter));
    }

    boolean reaches(Host follower) {
        return hasMajority(voter -> links.isOpen(voter, follower));
    }

    /**
     * A voter's answer in a quorum read. Entries are committed as they are appended, so every log is whole, and it is the
     * readers that lag. No answer comes from a voter that is out of reach.
     */
    CompletableFuture<LogTail> readTail(Host reader, VoterSeat seat, List<String> seats) {
        if (refusesReads) {
            return CompletableFuture.failedFuture(new IllegalStateException("This voter cannot answer"));
        }
        CompletableFuture<LogTail> answer = new CompletableFuture<>();
        Host voter = nodes.get(seat.node());
        if (voter == null || !links.isOpen(reader, voter) || links.breaks()) {
            return answer;
        }
        director.after(links.delay(reader, voter), () -> {
            if (voter.isRunning()
                    && links.isOpen(voter, reader)
                    && seats.equals(truth.head().getSeatsList())) {
                LogTail tail = LogTails.of(truth, truth.index(), _ -> Optional.empty())
                        .orElseThrow()
                        .setSeat(seat.id())
                        .build();
                director.after(links.delay(voter, reader).plus(answerDelay), () -> answer.complete(tail));
            }
        });
        return answer;
    }

    /** Until the result is run, quorum reads come to nothing, so every job is written first. */
    public Runnable refuseReads() {
        refusesReads = true;
        return () -> refusesReads = false;
    }

    /** From now on the answers of quorum reads take so much longer on their way back. */
    public void delayAnswers(Duration delay) {
        answerDelay = delay;
    }

    List<Entry> after(long index) {
        return List.copyOf(entries.subList((int) index + 1, entries.size()));
    }

    private boolean hasMajority(Predicate<Host> inReach) {
        return 2
                        * voters.stream()
                                .map(member -> nodes.get(member.name()))
                                .filter(voter -> voter != null && voter.isRunning() && inReach.test(voter))
                                .count()
                > voters.size();
    }

    private void append(Host from, Proposal proposal) {
        if (elections > 0) {
            return;
        }
        Entry entry = Entry.newBuilder()
                .setTerm(1)
                .setIndex(entries.size())
                .setProposal(proposal.toBuilder().setTimeMillis(director.wallClockMillis()))
                .build();
        entries.add(entry);
        truth.apply(entry);
        Command command = commandOf(proposal);
        if (command.hasRegister() && truth.isRegistered(command.getRegister())) {
            knownBoots.put(
                    command.getRegister().getNode(), command.getRegister().getNonce());
        }
        listeners.forEach(listener -> listener.accept(command));
        show("after", from, command);
        followers.values().forEach(Semaphore::release);
        if (dice.chance(0.03)) {
            director.after(dice.millis(1, 20_000), () -> append(from, proposal));
        }
        if (command.hasUpdateMembers()) {
            director.after(dice.millis(10, 5000), this::passSeats);
        }
    }

    /** As the real catalog does, from a draining node to another of its site, once that one runs. */
    private void passSeats() {
        Federation federation = view().federation();
        for (Member leaver :
                voters.stream().filter(voter -> !federation.isActive(voter)).toList()) {
            federation.membersAt(leaver.site()).stream()
                    .filter(heir -> federation.isActive(heir)
                            && !voters.contains(heir)
                            && requireNonNull(nodes.get(heir.name())).isRunning())
                    .findFirst()
                    .ifPresentOrElse(
                            heir -> seat(voters.stream()
                                    .map(voter -> voter.equals(leaver) ? heir : voter)
                                    .toList()),
                            () -> director.after(Duration.ofSeconds(1), this::passSeats));
        }
    }

    private void seat(List<Member> next) {
        voters = next;
        entries.add(Entry.newBuilder()
                .setTerm(1)
                .setIndex(entries.size())
                .addAllSeats(next.stream()
                        .map(voter -> new VoterSeat(voter.name(), "any").id())
                        .toList())
                .build());
        truth.apply(entries.getLast());
        followers.values().forEach(Semaphore::release);
    }
}
