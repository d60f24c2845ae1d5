package org.trixel.catalog.state.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Optional;
import org.trixel.catalog.store.StoreReader;
import org.trixel.catalog.v1.RegionFileUse;
import org.trixel.model.federation.Feature;
import org.trixel.protocol.v1.JobRecord;

/**
 * Reads the large regions files of jobs, which are stored by their checksums. Many jobs group by the same districts or basins, and
 * only the first of them takes the file through the log. {@code SharedRegions} writes the rows.
 */
public final class RegionFileTable {
    private static final int MIN_LENGTH = 32 << 10;

    private RegionFileTable() {}

    static boolean isShared(JobRecord job) {
        return !job.getRegionsSha256().isEmpty();
    }

    public static String checksumOf(JobRecord job) {
        return Hashing.sha256().hashBytes(job.getRegions().getBytes(UTF_8)).toString();
    }

    /** The record for a command, which names its regions by checksum too if they are worth sharing. */
    public static JobRecord withChecksum(JobRecord job, int format) {
        return Feature.SHARED_REGION_FILES.isIn(format) && job.getRegions().length() >= MIN_LENGTH
                ? job.toBuilder().setRegionsSha256(checksumOf(job)).build()
                : job;
    }

    /** Whether a command may leave out the regions of a record {@link #withChecksum}. */
    public static boolean hasFileOf(StoreReader store, JobRecord job) {
        return isShared(job) && useOf(store, job.getRegionsSha256()).getJobs() > 0;
    }

    public static RegionFileUse useOf(StoreReader store, String sha256) {
        return store.get(CatalogTable.REGION_FILE_USES.key.and(sha256), RegionFileUse.parser())
                .orElse(RegionFileUse.getDefaultInstance());
    }

    /** A stored record as it was submitted. Empty if its job has been forgotten since it was read, and its file too. */
    public static Optional<JobRecord> whole(StoreReader store, JobRecord stored) {
        if (!isShared(stored)) {
            return Optional.of(stored);
        }
        return store.get(CatalogTable.REGION_FILES.key.and(stored.getRegionsSha256()))
                .map(content -> stored.toBuilder()
                        .clearRegionsSha256()
                        .setRegionsBytes(UnsafeByteOperations.unsafeWrap(content))
                        .build());
    }
}
