package org.trixel.catalog.state.commands;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.RegionFileTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.v1.RegionFileUse;
import org.trixel.protocol.v1.JobRecord;

/**
 * Counts the references to the files of the {@link RegionFileTable}, during one log entry. A file is stored with the first job
 * that names it, and is removed with the last. Its bytes count against the quotas once.
 */
final class SharedRegions {
    private final StateTransition transition;
    /** By checksum. An entry cannot read its own writes. */
    private final Map<String, RegionFileUse> uses = new HashMap<>();

    SharedRegions(StateTransition transition) {
        this.transition = transition;
    }

    /** False if the job names a file that is neither stored nor comes with it. */
    boolean areAtHandFor(JobRecord job) {
        String sha256 = job.getRegionsSha256();
        return sha256.isEmpty()
                || useOf(sha256).getJobs() > 0
                || RegionFileTable.checksumOf(job).equals(sha256);
    }

    /** Returns the record to store. */
    JobRecord retain(JobRecord job) {
        String sha256 = job.getRegionsSha256();
        if (sha256.isEmpty()) {
            return job;
        }
        RegionFileUse.Builder use = useOf(sha256).toBuilder();
        if (use.getJobs() == 0) {
            ByteString content = job.getRegionsBytes();
            transition.pendingWrites().put(CatalogTable.REGION_FILES.key.and(sha256), content.toByteArray());
            use.setBytes(content.size());
            charge(content.size());
        }
        write(sha256, use.setJobs(use.getJobs() + 1).build());
        return job.toBuilder().clearRegions().build();
    }

    void release(JobRecord stored) {
        String sha256 = stored.getRegionsSha256();
        if (!sha256.isEmpty()) {
            RegionFileUse use = useOf(sha256);
            write(sha256, use.toBuilder().setJobs(use.getJobs() - 1).build());
        }
    }

    private RegionFileUse useOf(String sha256) {
        return uses.computeIfAbsent(sha256, _ -> RegionFileTable.useOf(transition.store(), sha256));
    }

    private void write(String sha256, RegionFileUse use) {
        uses.put(sha256, use);
        if (use.getJobs() > 0) {
            transition.pendingWrites().put(CatalogTable.REGION_FILE_USES.key.and(sha256), use);
        } else {
            transition.pendingWrites().remove(CatalogTable.REGION_FILE_USES.key.and(sha256));
            transition.pendingWrites().remove(CatalogTable.REGION_FILES.key.and(sha256));
            charge(-use.getBytes());
        }
    }

    private void charge(long bytes) {
        transition.head().setBytesOfLargeJobs(transition.head().getBytesOfLargeJobs() + bytes);
        ReserveQuotas.chargeJobs(transition.head(), bytes);
    }
}
