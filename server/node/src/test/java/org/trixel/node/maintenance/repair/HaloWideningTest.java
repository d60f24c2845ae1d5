package org.trixel.node.maintenance.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.v1.Command;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.node.data.DatasetLookup;
import org.trixel.node.rpc.JobTrafficLedger;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.RepairRateLimiter;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.BackfillReply;
import org.trixel.protocol.v1.BackfillRequest;
import org.trixel.testing.catalog.UnreplicatedCatalog;

class HaloWideningTest implements PeerNetwork {
    private static final Duration WAIT = Duration.ofSeconds(10);
    private static final long HALF_A_DAY = 12 * Calendar.HOUR_MILLIS;

    private static final long KM = 1_000_000;

    private final Federation federation = new Federation(List.of(self()), Tiling.DEFAULT);

    private final List<Halo> backfilled = new ArrayList<>();

    /** The nodes that answer. */
    private Map<Member, Boolean> wereFull = Map.of();

    private Runnable duringNextBackfill = () -> {};
    private RacedCatalog catalog;
    private HaloWidening widening;

    @BeforeEach
    void start(@TempDir Path folder) {
        start(folder, federation);
    }

    @SuppressWarnings("NullAway") // This test stands in for the nodes that backfill, so no RepairService is called.
    private void start(Path folder, Federation federation) {
        catalog = new RacedCatalog(folder, federation);
        Schema schema = new Schema(
                new Geometry.Swath(),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("v", "", List.of())));
        catalog.create(UUID.randomUUID(), new Dataset("rain", schema, Halo.DEFAULT, Map.of()), WAIT);
        widening = new HaloWidening(this, catalog, new DatasetLookup(catalog), null);
    }

    @AfterEach
    void stop() {
        catalog.close();
    }

    @Test
    void aWideningInSpaceKeepsOneInTimeThatOvertakesIt() {
        catalog.beforeNextWidening = () -> widen(AlterRequest.newBuilder().setHaloMillis(HALF_A_DAY));

        widen(AlterRequest.newBuilder().setHaloMillimetres(1000));

        assertThat(rain().halo()).isEqualTo(new Halo(1000, HALF_A_DAY));
    }

    @Test
    void narrowingIsRefusedAlsoWhenItIsOvertaken() {
        catalog.beforeNextWidening = () -> widen(AlterRequest.newBuilder().setHaloMillimetres(2000));

        assertThatThrownBy(() -> widen(AlterRequest.newBuilder().setHaloMillimetres(1000)))
                .hasMessageContaining("not narrowed");
    }

    @Test
    void aWideningInSpaceKeepsOneInTimeThatFinishesDuringItsBackfill() {
        duringNextBackfill = () -> widen(AlterRequest.newBuilder().setHaloMillis(HALF_A_DAY));

        widen(kilometres(5));

        assertHalos(new Halo(5 * KM, HALF_A_DAY), new Halo(5 * KM, HALF_A_DAY));
        assertThat(backfilled).endsWith(new Halo(5 * KM, HALF_A_DAY));
    }

    @Test
    void aCostlyHaloNeedsForceAndAnUnstorableOneIsRefusedEvenSo() {
        assertThatThrownBy(() -> widen(kilometres(5000))).hasMessageContaining("add --force");
        assertThatThrownBy(() -> widen(AlterRequest.newBuilder()
                        .setHaloMillis(200_000 * Calendar.DAY_MILLIS)
                        .setForce(true)))
                .hasMessageContaining("even with --force");
        assertHalos(Halo.DEFAULT, Halo.DEFAULT);

        widen(kilometres(5000).setForce(true));
        widen(kilometres(5000));
        assertHalos(haloOf(5000), haloOf(5000));
    }

    @Test
    void aHaloWhoseSupplementsMayBeTooLargeStaysPending() {
        duringNextBackfill = () -> {
            throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "A halo supplement is in doubt.");
        };

        assertThatThrownBy(() -> widen(kilometres(5))).hasMessageContaining("in doubt");
        assertHalos(Halo.DEFAULT, haloOf(5));
    }

    @Test
    void aNarrowerHaloReplacesThePendingOne() {
        leavePending(haloOf(5000));

        widen(kilometres(5));

        assertHalos(haloOf(5), haloOf(5));
        assertThat(backfilled).containsExactly(haloOf(5));
    }

    @Test
    void aWideningInTimeDoesNotFinishAPendingOneInSpace() {
        leavePending(haloOf(500));

        widen(AlterRequest.newBuilder().setHaloMillis(HALF_A_DAY));

        assertHalos(new Halo(0, HALF_A_DAY), new Halo(500 * KM, HALF_A_DAY));
        assertThat(backfilled).containsExactly(new Halo(0, HALF_A_DAY));
    }

    @Test
    void twoWideningsCannotAddUpToAnUnstorableHalo() {
        leavePending(haloOf(5000));

        assertThatThrownBy(() -> widen(AlterRequest.newBuilder()
                        .setHaloMillis(30 * Calendar.DAY_MILLIS)
                        .setForce(true)))
                .hasMessageContainingAll("--cancel", "even with --force");
        assertHalos(Halo.DEFAULT, haloOf(5000));
    }

    @Test
    void aWideningThatIsCancelledDuringItsBackfillNeverFinishesThoughAWiderOneFollows() {
        duringNextBackfill = () -> {
            widen(AlterRequest.newBuilder().setCancel(true));
            leavePending(haloOf(600));
        };

        assertThatThrownBy(() -> widen(kilometres(500))).hasMessageContaining("was cancelled");
        assertHalos(Halo.DEFAULT, haloOf(600));
    }

    @Test
    void aRetryAtAnotherNodeDoesNotReviveACancelledWidening() {
        leavePending(haloOf(500));
        widen(AlterRequest.newBuilder().setCancel(true));

        assertThatThrownBy(() -> widen(kilometres(500).setSeen(seenAtFirst(Halo.DEFAULT))))
                .hasMessageContaining("was cancelled");
        assertHalos(Halo.DEFAULT, Halo.DEFAULT);
    }

    @Test
    void aRetryFinishesTheWideningWithWhichItHadReplacedAnother() {
        leavePending(haloOf(500));
        leavePending(haloOf(5));

        widen(kilometres(5).setSeen(seenAtFirst(haloOf(500))));

        assertHalos(haloOf(5), haloOf(5));
    }

    @Test
    void aRetryDoesNotCancelAWiderWideningThatBeganAfterIt() {
        leavePending(haloOf(600));

        widen(kilometres(500).setSeen(seenAtFirst(Halo.DEFAULT)));

        assertHalos(haloOf(500), haloOf(600));
    }

    @Test
    void aWideningWhoseSupplementsAreTooLargeIsCancelled() {
        duringNextBackfill = () -> {
            throw new TrixelException(ErrorCode.LIMIT_EXCEEDED, "A halo supplement is too large.");
        };

        assertThatThrownBy(() -> widen(kilometres(500))).hasMessageContaining("too large");
        assertHalos(Halo.DEFAULT, Halo.DEFAULT);
    }

    @Test
    void aWideningThatDoesNotFitIsCancelled() {
        duringNextBackfill = () -> {
            throw new TrixelException(ErrorCode.DISK_FULL, "It does not fit.");
        };

        assertThatThrownBy(() -> widen(kilometres(500))).hasMessageContaining("does not fit");
        assertHalos(Halo.DEFAULT, Halo.DEFAULT);
    }

    @Test
    void aDiskThatWasFullAlreadyStopsAWideningOnlyIfNoOtherHolderHasRoom(@TempDir Path folder) {
        Member other = new Member("a2", "a", "a2", 3, 4);
        catalog.close();
        start(folder, new Federation(List.of(self(), other), Tiling.DEFAULT));

        wereFull = Map.of(self(), false, other, true);
        widen(kilometres(5));
        assertHalos(haloOf(5), haloOf(5));

        wereFull = Map.of(other, true);
        assertThatThrownBy(() -> widen(kilometres(500))).hasMessageContaining("the disks of [a2] are full");
        assertHalos(haloOf(5), haloOf(5));
    }

    @Test
    void aNodeThatFailsIsNoProgress(@TempDir Path folder) {
        catalog.close();
        start(folder, new Federation(List.of(self(), new Member("a2", "a", "a2", 3, 4)), Tiling.DEFAULT));
        wereFull = Map.of(self(), false);
        List<Double> fractions = new ArrayList<>();

        widening.widen(
                kilometres(5)
                        .setDataset("rain")
                        .setTimeoutMillis(WAIT.toMillis())
                        .build(),
                progress -> fractions.add(progress.getFraction()));

        assertThat(fractions).endsWith(0.5);
    }

    private static AlterRequest.Builder kilometres(long kilometres) {
        return AlterRequest.newBuilder().setHaloMillimetres(kilometres * KM);
    }

    private static AlterRequest.Seen.Builder seenAtFirst(Halo ingestHalo) {
        return AlterRequest.Seen.newBuilder().setIngestHalo(ModelWire.encode(ingestHalo));
    }

    private static Halo haloOf(long kilometres) {
        return new Halo(kilometres * KM, Halo.DEFAULT.millis());
    }

    private void leavePending(Halo halo) {
        catalog.beginWidening(rain(), halo, WAIT);
    }

    private void assertHalos(Halo usable, Halo forIngests) {
        assertThat(List.of(rain().halo(), rain().ingestHalo())).containsExactly(usable, forIngests);
    }

    private Dataset rain() {
        return catalog.view().dataset("rain").orElseThrow();
    }

    private void widen(AlterRequest.Builder request) {
        widening.widen(
                request.setDataset("rain").setTimeoutMillis(WAIT.toMillis()).build(), _ -> {});
    }

    @Override
    public Member self() {
        return new Member("a1", "a", "a1", 1, 2);
    }

    /** A node that is down builds its halo supplements later. */
    @Override
    public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        Boolean wasFull = wereFull.get(to);
        if (wasFull != null) {
            replies.accept(method.parseResponse(BackfillReply.newBuilder()
                    .setWasFull(wasFull)
                    .build()
                    .toByteString()
                    .newInput()));
            return;
        }
        backfilled.add(ModelWire.decode(((BackfillRequest) request).getHalo()));
        Runnable rival = duringNextBackfill;
        duringNextBackfill = () -> {};
        rival.run();
        throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s is down.", to);
    }

    @Override
    public List<Member> peersAt(String site) {
        return List.of();
    }

    @Override
    public boolean isSuspect(Member member) {
        return false;
    }

    @Override
    public JobTrafficLedger jobTraffic() {
        throw new UnsupportedOperationException();
    }

    @Override
    public RepairRateLimiter repairRateLimiter() {
        throw new UnsupportedOperationException();
    }

    private static final class RacedCatalog extends UnreplicatedCatalog {
        private Runnable beforeNextWidening = () -> {};

        RacedCatalog(Path folder, Federation federation) {
            super(folder, federation);
        }

        @Override
        public long write(Command command, Duration timeout) {
            if (command.hasBeginWidening()) {
                Runnable rival = beforeNextWidening;
                beforeNextWidening = () -> {};
                rival.run();
            }
            return super.write(command, timeout);
        }
    }
}
