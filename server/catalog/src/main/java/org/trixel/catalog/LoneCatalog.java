package org.trixel.catalog;

import io.grpc.BindableService;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Future;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.state.CatalogReplica;
import org.trixel.catalog.state.limits.ProposalCodec;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Entry;
import org.trixel.catalog.v1.Proposal;
import org.trixel.model.federation.Federation;
import org.trixel.protocol.rpc.InterruptibleWaits;

/** The real state machine on a real disk, without Raft: each command is applied at once. For tests and benchmarks, on one thread. */
public class LoneCatalog extends LoggedCatalog {
    private final CatalogReplica replica;
    private long clockMillis;

    public LoneCatalog(Path folder, Federation federation) {
        super(Thread::startVirtualThread);
        replica = new CatalogReplica(folder, federation, LogRetention.DEFAULT.entries(), () -> {});
    }

    public void setClock(long millis) {
        clockMillis = millis;
    }

    @Override
    public long write(Command command, Duration timeout) {
        return write(ProposalCodec.pack(command));
    }

    public long write(Proposal proposal) {
        Future<Long> outcome = replica.expect(proposal);
        replica.apply(Entry.newBuilder()
                .setIndex(replica.index() + 1)
                .setProposal(proposal.toBuilder().setTimeMillis(clockMillis))
                .build());
        return InterruptibleWaits.join(outcome);
    }

    @Override
    public CatalogReplica replica() {
        return replica;
    }

    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public boolean leads() {
        return true;
    }

    @Override
    public String disk() {
        return "lone";
    }

    @Override
    public boolean votersHealthy() {
        return true;
    }

    @Override
    public void onChange(Runnable listener) {}

    @Override
    public BindableService service() {
        throw new UnsupportedOperationException("It has no peers");
    }

    @Override
    public void close() {
        replica.close();
    }
}
