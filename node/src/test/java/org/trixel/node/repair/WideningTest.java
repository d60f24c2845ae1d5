package org.trixel.node.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.MethodDescriptor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.LoneCatalog;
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
import org.trixel.node.data.Datasets;
import org.trixel.node.net.LinkBudget;
import org.trixel.node.net.Network;
import org.trixel.protocol.v1.AlterRequest;

class WideningTest implements Network {
    private static final Duration WAIT = Duration.ofSeconds(10);
    private static final long HALF_A_DAY = 12 * Calendar.HOUR_MILLIS;

    private final Federation federation = new Federation(List.of(self()), Tiling.DEFAULT);

    private RacedCatalog catalog;
    private Widening widening;

    @BeforeEach
    void start(@TempDir Path folder) {
        catalog = new RacedCatalog(folder, federation);
        Schema schema = new Schema(
                new Geometry.Swath(),
                Schema.Timing.INSTANTS,
                Calendar.STANDARD,
                List.of(new Variable("v", "", List.of())));
        catalog.create(UUID.randomUUID(), new Dataset("rain", schema, Halo.DEFAULT, Map.of()), WAIT);
        widening = new Widening(this, catalog, new Datasets(catalog), null);
    }

    @AfterEach
    void stop() {
        catalog.close();
    }

    @Test
    void aWideningInSpaceKeepsOneInTimeThatOvertakesIt() {
        catalog.beforeNextWidening = () -> widen(AlterRequest.newBuilder().setHaloMillis(HALF_A_DAY));

        widen(AlterRequest.newBuilder().setHaloMillimetres(1000));

        assertThat(catalog.view().dataset("rain").orElseThrow().halo()).isEqualTo(new Halo(1000, HALF_A_DAY));
    }

    @Test
    void narrowingIsRefusedAlsoWhenItIsOvertaken() {
        catalog.beforeNextWidening = () -> widen(AlterRequest.newBuilder().setHaloMillimetres(2000));

        assertThatThrownBy(() -> widen(AlterRequest.newBuilder().setHaloMillimetres(1000)))
                .hasMessageContaining("not narrowed");
    }

    private void widen(AlterRequest.Builder request) {
        widening.widen(
                request.setDataset("rain").setTimeoutMillis(WAIT.toMillis()).build(), _ -> {});
    }

    @Override
    public Member self() {
        return new Member("a1", "a", "a1", 1, 2);
    }

    /** The node then builds its rims later. */
    @Override
    public <Q, R> void stream(Member to, MethodDescriptor<Q, R> method, Q request, Consumer<R> replies) {
        throw new TrixelException(ErrorCode.NODE_UNREACHABLE, "Node %s is down.", to);
    }

    @Override
    public boolean isSuspect(Member member) {
        return false;
    }

    @Override
    public LinkBudget linkBudget() {
        throw new UnsupportedOperationException();
    }

    private static final class RacedCatalog extends LoneCatalog {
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
