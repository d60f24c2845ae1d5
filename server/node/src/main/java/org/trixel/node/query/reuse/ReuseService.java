package org.trixel.node.query.reuse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.trixel.catalog.view.CatalogView;
import org.trixel.compute.reuse.ChunkReuse;
import org.trixel.compute.reuse.JobReuse;
import org.trixel.compute.reuse.ReusePolicy;
import org.trixel.compute.reuse.SummaryStore;
import org.trixel.job.Job;
import org.trixel.job.group.Chunk;
import org.trixel.model.tile.Tile;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.SharedSummaries;

/** Lets this node's scans use and leave summaries. Thread-safe. */
public final class ReuseService {
    public static final ReuseService NONE = new ReuseService(Optional.empty(), ReusePolicy.WORTHWHILE);

    private record OfJob(JobReuse reuse, HashCode definitions) {}

    private final Optional<SummaryStore> store;
    private final ReusePolicy policy;
    private final BiConsumer<Tile, Set<HashCode>> onSaved;

    /** Soft, since a value holds its job's regions, and must not outlast the plan for which those were budgeted. */
    private final Cache<JobPlan, Optional<OfJob>> jobs = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build();

    public ReuseService(Optional<SummaryStore> store, ReusePolicy policy) {
        this(store, policy, (_, _) -> {});
    }

    private ReuseService(Optional<SummaryStore> store, ReusePolicy policy, BiConsumer<Tile, Set<HashCode>> onSaved) {
        this.onSaved = onSaved;
        this.store = store;
        this.policy = policy;
    }

    /** The same, with {@link SummarySharing}. */
    public ReuseService sharing(PeerNetwork network, CatalogView catalog, BooleanSupplier isScanning) {
        return store.map(kept -> new SummarySharing(network, catalog, kept, isScanning))
                .map(sharing -> new ReuseService(store, policy, sharing::offer))
                .orElse(this);
    }

    /** Answers another holder's call. */
    public void keep(SharedSummaries request, Consumer<Empty> replies) {
        store.ifPresent(kept -> SummarySharing.keep(request, kept));
        replies.accept(Empty.getDefaultInstance());
    }

    /** For a job whose tiles have all their input on this node. Empty if summaries do not suit it. */
    public Optional<ChunkReuse> forScan(JobPlan plan, Chunk chunk) {
        if (store.isEmpty() || !plan.job().mayReuse()) {
            return Optional.empty();
        }
        return jobs.asMap()
                .computeIfAbsent(plan, _ -> prepare(plan.job()))
                .map(job -> new ChunkReuse(job.reuse, chunk, new TileContents(plan, job.definitions)::during, onSaved));
    }

    private Optional<OfJob> prepare(Job job) {
        return JobReuse.of(job, store.orElseThrow(), policy)
                .map(reuse -> new OfJob(reuse, TileContents.definitionsOf(job)));
    }
}
