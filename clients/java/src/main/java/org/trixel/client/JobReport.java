package org.trixel.client;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.trixel.model.result.JobId;
import org.trixel.protocol.v1.Usage;

/**
 * The statistics of a job whose result has been received.
 *
 * @param nameInLogs what the nodes' logs call the job. To fetch, cancel or show it, use {@link #job}.
 * @param snapshotId the snapshot's full name; empty if the node runs a release without them
 * @param cellsScanned the driving cells in the job's time and region
 * @param unmatched for each join's alias, how many of those cells had no partner
 * @param usage the bytes that nodes sent each other for the job, the bytes that they read, and its retries
 * @param warnings signs that the job did not ask what was meant, such as that it scanned no cell
 * @param lateId present if the job was answered before the catalog had it
 */
public record JobReport(
        JobId nameInLogs,
        long snapshot,
        String snapshotId,
        long cellsScanned,
        Map<String, Long> unmatched,
        Usage usage,
        List<String> warnings,
        Optional<Supplier<JobId>> lateId) {
    /** Of a job that the catalog has. */
    public JobReport(
            JobId job,
            long snapshot,
            String snapshotId,
            long cellsScanned,
            Map<String, Long> unmatched,
            Usage usage,
            List<String> warnings) {
        this(job, snapshot, snapshotId, cellsScanned, unmatched, usage, warnings, Optional.empty());
    }

    /**
     * The id by which the job can be listed, cancelled and fetched again. A small run is answered before the catalog has it, so
     * this may wait for that, and fail as a submission would. Ask before the client is closed.
     */
    public JobId job() {
        return lateId.map(Supplier::get).orElse(nameInLogs);
    }

    /** As {@link #job}, but empty where that might have to wait. */
    public Optional<JobId> jobIfRecorded() {
        return lateId.isEmpty() ? Optional.of(nameInLogs) : Optional.empty();
    }

    /**
     * How many of the {@link #cellsScanned} came from summaries that earlier jobs had left. A task that was done twice
     * may count twice.
     */
    public long cellsReused() {
        return Math.min(cellsScanned, usage.getCellsReused());
    }
}
