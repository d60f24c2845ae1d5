package org.trixel.node.repair;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.Catalog;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Member;
import org.trixel.node.data.Datasets;
import org.trixel.node.net.Network;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.Crew;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.BackfillRequest;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.Progress;

/**
 * Widens a dataset's halo while jobs and ingests run: first for new ingests, then for the stored ones, and then for
 * jobs. A node that misses its turn builds its rims later, and until then fetches them for each job that needs them.
 */
public final class Widening {
    private static final Logger LOG = LoggerFactory.getLogger(Widening.class);
    private static final Duration CATALOG_WAIT = Duration.ofSeconds(10);

    private final Network network;
    private final Catalog catalog;
    private final Datasets datasets;
    private final Caretaker caretaker;

    public Widening(Network network, Catalog catalog, Datasets datasets, Caretaker caretaker) {
        this.network = network;
        this.catalog = catalog;
        this.datasets = datasets;
        this.caretaker = caretaker;
    }

    public void widen(AlterRequest request, Consumer<Progress> replies) {
        Duration timeout = Duration.ofMillis(request.getTimeoutMillis());
        String name = request.getDataset();
        catalog.sync(timeout);
        begin(request, timeout);
        // Wider than asked for, if another widening is under way: one set of rims then serves both.
        Halo halo = datasets.require(name, timeout).ingestHalo();
        BackfillRequest backfill = BackfillRequest.newBuilder()
                .setDataset(name)
                .setHalo(ModelWire.encode(halo))
                .build();
        AtomicInteger done = new AtomicInteger();
        List<Member> members = catalog.view().federation().members();
        Crew.forEach(members, member -> {
            askToBackfill(member, backfill);
            synchronized (done) {
                replies.accept(Progress.newBuilder()
                        .setFraction((double) done.incrementAndGet() / members.size())
                        .build());
            }
        });
        catalog.finishWidening(name, halo, timeout);
    }

    /** What the request leaves out stays as it is, even if another widening changes that meanwhile. */
    private void begin(AlterRequest request, Duration timeout) {
        String name = request.getDataset();
        Halo old = datasets.require(name, timeout).halo();
        try {
            catalog.beginWidening(
                    name,
                    new Halo(
                            request.hasHaloMillimetres() ? request.getHaloMillimetres() : old.millimetres(),
                            request.hasHaloMillis() ? request.getHaloMillis() : old.millis()),
                    timeout);
        } catch (TrixelException e) {
            if (!e.code().isRefusal() || datasets.require(name, timeout).halo().equals(old)) {
                throw e;
            }
            begin(request, timeout);
        }
    }

    private void askToBackfill(Member member, BackfillRequest request) {
        try {
            network.call(member, PeersGrpc.getBackfillMethod(), request);
        } catch (TrixelException e) {
            LOG.info("Node {} will build its rims for '{}' later: {}", member, request.getDataset(), e.getMessage());
        }
    }

    public Empty backfill(BackfillRequest request) {
        catalog.sync(CATALOG_WAIT);
        caretaker.backfill(request.getDataset(), ModelWire.decode(request.getHalo()));
        return Empty.getDefaultInstance();
    }
}
