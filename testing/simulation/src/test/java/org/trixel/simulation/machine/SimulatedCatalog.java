package org.trixel.simulation.machine;

import io.grpc.BindableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.trixel.catalog.LoggedCatalog;
import org.trixel.catalog.peer.CatalogTimeout;
import org.trixel.catalog.peer.QuorumRounds;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Registration;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.rpc.IdleTimeout;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.world.Host;

/**
 * One node's catalog: the real replica and the real commands, over the simulated {@link CatalogLog} in place of Raft.
 */
final class SimulatedCatalog extends LoggedCatalog {
    private static final Duration RESEND = Duration.ofSeconds(1);
    private static final Duration FOR_EVER = Duration.ofDays(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final Machine machine;
    private final Host host;
    private final CatalogLog log;
    private final CatalogReplica replica;
    private final List<Runnable> listeners = new ArrayList<>();
    private final QuorumRounds rounds;
    private boolean ready;
    private boolean isLapseDue;

    SimulatedCatalog(Machine machine, Host host, CatalogLog log, KeyValueStore store, Federation federation) {
        super(host::start);
        this.machine = machine;
        this.host = host;
        this.log = log;
        replica = new CatalogReplica(store, federation, 1, () -> listeners.forEach(Runnable::run));
        rounds = new QuorumRounds(replica, (voter, seats) -> log.readTail(host, voter, seats));
        Semaphore news = log.join(host);
        host.start(() -> follow(news));
        host.start(this::registerUnlessRemoved);
    }

    private void follow(Semaphore news) {
        while (true) {
            news.acquireUninterruptibly();
            news.drainPermits();
            List<Entry> entries = log.after(replica.index());
            InterruptibleWaits.sleep(host.world().dice().millis(1, 100));
            for (Entry entry : entries) {
                while (machine.isLagging() || !log.reaches(host)) {
                    InterruptibleWaits.sleep(POLL_INTERVAL);
                }
                replica.apply(entry);
                if (host.world().dice().chance(0.1)) {
                    InterruptibleWaits.sleep(host.world().dice().millis(0.1, 20));
                }
            }
        }
    }

    private void registerUnlessRemoved() {
        try {
            register();
        } catch (TrixelException e) {
            if (!view().federation().hasLeft(machine.member())) {
                throw e;
            }
        }
    }

    /**
     * As {@code MembershipManager} does. A registration that an earlier process proposed may yet displace this one's.
     */
    private void register() {
        if (view().federation().find(machine.member().name()).isEmpty()) {
            members().join(machine.member(), machine.joinsWith(), List.of(), FOR_EVER);
        }
        while (!view().federation().hasLeft(machine.member())) {
            if (isLapseDue) {
                isLapseDue = false;
                machine.countStart();
            }
            Registration start = machine.registration();
            if (!replica.isRegistered(start)) {
                write(Command.newBuilder().setRegister(start).build(), FOR_EVER);
            }
            ready = replica.isRegistered(start);
            if (!ready) {
                machine.renewIncarnation();
            }
            while (ready) {
                InterruptibleWaits.sleep(POLL_INTERVAL);
                ready = !isLapseDue && replica.isRegistered(start);
            }
        }
    }

    @Override
    protected long propose(Command command, Duration timeout) {
        Proposal proposal = ProposalCodec.pack(command).toBuilder()
                .setCommand(command.toByteString())
                .setGzipped(false)
                .build();
        CatalogTimeout failure = new CatalogTimeout(replica::index);
        CompletableFuture<Long> outcome = replica.expect(proposal);
        BlockingQueue<Boolean> applied = new LinkedBlockingQueue<>();
        var _ = outcome.whenComplete((_, _) -> applied.add(true));
        try {
            for (IdleTimeout idleTimeout = new IdleTimeout(timeout); !idleTimeout.isOver(); ) {
                log.propose(host, proposal);
                if (InterruptibleWaits.poll(applied, Collections.min(List.of(RESEND, idleTimeout.left()))) != null) {
                    return InterruptibleWaits.join(outcome);
                }
            }
            throw failure.describe();
        } finally {
            outcome.cancel(false);
        }
    }

    /** Each node runs its own rounds. */
    @Override
    protected boolean catchUpByQuorum() {
        long committed = log.view().version();
        boolean hasCaughtUp = InterruptibleWaits.join(rounds.next()).isPresent();
        host.world().check(!hasCaughtUp || view().version() >= committed, "A quorum read missed version %s", committed);
        host.world().count(hasCaughtUp ? "quorum read" : "quorum read came to nothing");
        return hasCaughtUp;
    }

    @Override
    public CatalogReplica replica() {
        return replica;
    }

    @Override
    public boolean isReady() {
        return ready && !isLapseDue;
    }

    @Override
    public void lapseReceipts() {
        isLapseDue = true;
    }

    @Override
    public boolean knowsLeader() {
        return log.reaches(host);
    }

    @Override
    public boolean leads() {
        return log.seemsToLead(host);
    }

    @Override
    public String disk() {
        return machine.registration().getDisk();
    }

    /** Seats are Raft's business. */
    @Override
    public Optional<VoterSeat> runningSeat() {
        return view().seats().stream()
                .filter(seat -> seat.node().equals(machine.registration().getNode()))
                .findAny();
    }

    @Override
    public boolean votersHealthy() {
        return true;
    }

    @Override
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public BindableService service() {
        throw new UnsupportedOperationException("The simulated log needs no calls");
    }

    @Override
    public void close() {}
}
