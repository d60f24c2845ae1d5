package org.trixel.catalog.state;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.trixel.catalog.LoggedCatalog;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/** A replica that is fed by hand, with no Raft. It starts with every disk registered and the sample datasets. */
public final class TestLog implements AutoCloseable {
    public final Federation federation;
    final KeyValueStore store;
    public final CatalogReplica replica;
    public final CatalogView view;
    final List<Entry> entries = new ArrayList<>();
    public long term = 1;
    public long leaderMillis;

    public TestLog(Path folder) {
        this(folder, Samples.federation(5, 5, 5));
    }

    TestLog(Path folder, Federation federation) {
        this(folder, federation, StateFormat.NEWEST);
    }

    TestLog(Path folder, Federation federation, int format) {
        this.federation = federation;
        store = new RocksStore(folder.resolve("state"));
        replica = new CatalogReplica(store, federation, 100, () -> {});
        replica.setFoundingFormat(() -> format);
        view = replica.view();
        federation.members().forEach(member -> register(member.name(), "disk-" + member, 1, 0));
        for (Dataset dataset : List.of(Samples.RAIN, Samples.SWATH, Samples.LAND)) {
            create("first", dataset);
        }
    }

    public long append(Proposal proposal) {
        CompletableFuture<Long> outcome = replica.expect(proposal);
        entries.add(Entry.newBuilder()
                .setTerm(term)
                .setIndex(replica.index() + 1)
                .setProposal(proposal.toBuilder().setTimeMillis(leaderMillis))
                .build());
        replica.apply(entries.getLast());
        if (outcome.isCompletedExceptionally()) {
            throw (TrixelException) outcome.exceptionNow();
        }
        return outcome.resultNow();
    }

    public long append(Command.Builder command) {
        return append(ProposalCodec.pack(command.build()));
    }

    public void create(String request, Dataset dataset) {
        append(Command.newBuilder()
                .setCreate(Command.Create.newBuilder().setRequest(request).setDataset(DatasetWire.encode(dataset))));
    }

    public boolean register(String node, String disk, long starts, long nonce) {
        Registration start = Registration.newBuilder()
                .setNode(node)
                .setDisk(disk)
                .setStarts(starts)
                .setNonce(nonce)
                .build();
        append(Command.newBuilder().setRegister(start));
        return replica.isRegistered(start);
    }

    /** As a client that has seen every version. */
    public long commit(IngestManifest.Builder manifest) {
        return append(Command.newBuilder().setCommit(manifest.clone().setSeenVersion(view.version())));
    }

    public long delete(DeleteRequest request) {
        return append(Command.newBuilder().setDelete(request.toBuilder().setSeenVersion(view.version())));
    }

    public long beginWidening(Halo halo) {
        return append(Command.newBuilder().setBeginWidening(widen(halo)));
    }

    public void finishWidening(Halo halo) {
        append(Command.newBuilder().setFinishWidening(widen(halo)));
    }

    public void confirm(String... ids) {
        Command.Confirm.Builder confirm = Command.Confirm.newBuilder();
        Stream.of(ids).forEach(id -> confirm.addJobsBuilder().setRecord(Samples.job(id)));
        append(Command.newBuilder().setConfirm(confirm));
    }

    @Override
    public void close() {
        replica.close();
    }

    public Command.Widen.Builder widen(Halo halo) {
        return LoggedCatalog.widen(view.dataset("rain").orElseThrow(), halo);
    }
}
