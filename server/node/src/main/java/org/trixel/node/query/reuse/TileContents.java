package org.trixel.node.query.reuse;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.compute.reuse.SummaryKeys;
import org.trixel.job.Job;
import org.trixel.job.join.Join;
import org.trixel.model.tile.BatchId;
import org.trixel.model.time.TimeRange;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.protocol.DatasetWire;
import org.trixel.protocol.Release;

/**
 * Identifies a job's cells by the catalog alone. A batch never changes, and no two have one id, so the batches in reach
 * and their visible units determine every cell. Thread-safe.
 */
final class TileContents {
    /** A batch may have thousands of units, and serves many days. */
    private static final int MAX_BATCHES = 256;

    private final JobPlan plan;
    private final HashCode definitions;
    private final Map<BatchId, HashCode> digests = new ConcurrentHashMap<>();

    TileContents(JobPlan plan, HashCode definitions) {
        this.plan = plan;
        this.definitions = definitions;
    }

    /** Of a job's schemas, and of the release, since another may write partials in another way. */
    static HashCode definitionsOf(Job job) {
        Hasher hasher = SummaryKeys.newHasher().putUnencodedChars(Release.NAME);
        job.datasets().forEach(dataset -> {
            byte[] schema = DatasetWire.encode(dataset.schema()).toByteArray();
            hasher.putInt(schema.length).putBytes(schema);
        });
        return hasher.hash();
    }

    /** See {@link ChunkReuse.Contents}. It asks the catalog what a scan would, so the two share its cached answers. */
    Function<TimeRange, HashCode> during(TimeRange all) {
        Job job = plan.job();
        List<StoredBatch> driving = plan.batches(job.driver(), all);
        List<List<StoredBatch>> partners = job.joins().stream()
                .map(join -> plan.batches(join.dataset(), reachedFrom(all, join)))
                .toList();
        return stamps -> {
            Hasher hasher = SummaryKeys.newHasher().putBytes(definitions.asBytes());
            put(driving, stamps, hasher);
            for (int join = 0; join < partners.size(); join++) {
                put(partners.get(join), reachedFrom(stamps, job.joins().get(join)), hasher);
            }
            return hasher.hash();
        };
    }

    private static TimeRange reachedFrom(TimeRange stamps, Join join) {
        return join.dataset().schema().isTimeless()
                ? TimeRange.ALWAYS
                : join.eligibility()
                        .stamps()
                        .timesOf(stamps.widenedBy(join.eligibility().reachMillis()));
    }

    private void put(List<StoredBatch> batches, TimeRange times, Hasher hasher) {
        for (StoredBatch batch : batches) {
            if (batch.times().overlaps(times)) {
                hasher.putBoolean(true).putBytes(digestOf(batch).asBytes());
            }
        }
        hasher.putBoolean(false);
    }

    private HashCode digestOf(StoredBatch batch) {
        HashCode digest = digests.get(batch.id());
        if (digest == null) {
            Hasher hasher = SummaryKeys.newHasher()
                    .putLong(batch.id().ingest().getMostSignificantBits())
                    .putLong(batch.id().ingest().getLeastSignificantBits())
                    .putInt(batch.id().number())
                    .putLong(batch.serial());
            for (int unit : batch.unitsNeededFrom(plan.snapshot())) {
                if (batch.isVisible(unit, plan.snapshot())) {
                    hasher.putInt(unit);
                }
            }
            digest = hasher.hash();
            if (digests.size() >= MAX_BATCHES) {
                digests.clear();
            }
            digests.put(batch.id(), digest);
        }
        return digest;
    }
}
