package org.trixel.catalog.view;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.Receipt;

/**
 * Read access to this node's replica of the catalog; no read goes to another node. Jobs ask it for the datasets and
 * batches of their snapshot, ingests for the tile map and the copy rule, and repair for the ingests whose pieces a node
 * should have. It may be behind the log, but never goes back, and what it says about a snapshot at or before
 * {@link #version()} is final. Thread-safe.
 */
public interface CatalogView {
    /** The newest version of an ingest or a delete; 0 before the first. */
    long version();

    /** A version's full name, {@code N@HASH}. Refuses one that this view has not reached ({@code UNKNOWN_SNAPSHOT}). */
    default String snapshotId(long version) {
        return snapshotId(version, List.of());
    }

    /** Likewise, with a hash that also covers the definitions of some datasets, which may be newer than the version. */
    String snapshotId(long version, Collection<DatasetId> datasets);

    /** Refuses ({@code UNKNOWN_SNAPSHOT}) a full name from another history, or one that does not cover the datasets. */
    void checkSnapshotId(SnapshotName name, Collection<DatasetId> datasets);

    /** The index of the last log entry that this view has applied; -1 before the first. */
    long index();

    /**
     * The federation's format, which only rises. Nothing of a later format may be stored or asked of a peer, since a node
     * may still run an earlier release, or go back to one.
     */
    int format();

    /** The format in which a version was made, whose rules its jobs keep. Refuses as {@link #snapshotId} does. */
    int formatOf(long version);

    /** The datasets, in order of name. */
    List<Dataset> datasets();

    /** The dropped datasets that jobs may still read. */
    Collection<Dataset> droppedDatasets();

    Optional<Dataset> dataset(String name);

    /** Finds a dropped dataset too, for as long as a job may read it. */
    Optional<Dataset> datasetById(DatasetId id);

    /** No job reads an older version, now or later. A unit that was hidden at or before it may be left out for good. */
    long horizon();

    Optional<JobRecord> job(JobId id);

    boolean isCancelled(JobId id);

    default void checkNotCancelled(JobId id) {
        if (isCancelled(id)) {
            throw new TrixelException(ErrorCode.JOB_CANCELLED, "Job %s was cancelled. Submit it again.", id);
        }
    }

    /** The disk incarnation that a node registered last. */
    Optional<String> diskOf(Member member);

    /** How often that disk's node had started when it registered last; 0 if it never has. */
    long startsOf(Member member);

    /**
     * A receipt without tiles, for the caller to fill in. It counts only while the node has that disk, and has not
     * started again.
     */
    default Receipt.Builder blankReceipt(Member member, String disk) {
        return Receipt.newBuilder().setNode(member.name()).setDisk(disk).setStarts(startsOf(member));
    }

    /** The present members. Like the tile map and the copy rule, they change: ask again for each operation. */
    Federation federation();

    /** The seat plan that is in force: the seats and all data have met its rule, and no drain may weaken that. */
    SeatPlan seatPlan();

    /** The seat plan that the members allow, from which the {@link #copyRule} follows. */
    SeatPlan nextSeats();

    /** Whether the members allow a stronger rule than the one in force. */
    default boolean isGrowing() {
        return !seatPlan().copyRule().implies(copyRule());
    }

    /**
     * Whether a promised loss could take every voter that has an entry, because a recovery has left too few seats, or
     * because those of a grown federation have yet to spread.
     */
    default boolean isShortOfSeats() {
        List<Member> voters = voters();
        return voters.size() < seatPlan().seats()
                || (isGrowing() && !SeatPlan.of(voters).copyRule().implies(copyRule()));
    }

    /** The nodes that hold the catalog's seats, with whichever disk. */
    List<Member> voters();

    /** The catalog's seats. None until this view has applied the log's first entry. */
    List<VoterSeat> seats();

    /** Whether a seat's log has lacked committed entries for some seconds, as a leader last reported. */
    boolean isLagging(VoterSeat seat);

    /** The tile map as it is now. No job's answer depends on it, but one piece of work should keep to one map. */
    TileMap tileMap();

    /** What every write must meet. It rises with the join that allows it, before any seat or slot has moved. */
    CopyRule copyRule();

    SplitSettings splitting();

    /**
     * The batches committed at or before a snapshot that have a unit visible at it, and whose times overlap a range;
     * oldest commit first. A batch may also have halo pieces in tiles whose period its times do not overlap. They are
     * charged to the current {@code MemoryAccount} as they are loaded.
     *
     * @throws TrixelException {@code UNKNOWN_SNAPSHOT} if this view has not reached the snapshot; {@code
     *     EXPIRED_SNAPSHOT} or {@code UNKNOWN_DATASET} if some of them may have been collected
     */
    List<StoredBatch> batches(DatasetId dataset, TimeRange times, long snapshot);

    /**
     * Whether two snapshots show the same cells of some datasets at some times, by the same rules. False if in doubt, as it is of
     * all but recent versions.
     */
    boolean readsAlike(Collection<DatasetId> datasets, TimeRange times, long earlier, long later);

    /**
     * The newest version's {@link #batches}, for maintenance: one in memory at a time, in no useful order, until the
     * visitor returns false. Those that are compacted or collected meanwhile may be missed. The visitor must not wait.
     */
    void visitBatches(DatasetId dataset, TimeRange times, Predicate<StoredBatch> visitor);

    /**
     * The first part of a range, for asking for its {@link #batches} a page at a time. It ends with the range or with a
     * bucket, and only about a thousand batches of each length start in it, unless more start in its first bucket.
     */
    TimeRange firstPage(DatasetId dataset, TimeRange times);

    /** Gives the name and version of each of a swath's granules that has no cells, and so is in no batch. Looks at every granule. */
    void forEachEmptyGranule(DatasetId swath, ObjLongConsumer<String> action);

    /**
     * The statistics of the first buckets that lie wholly within a range, in order. There are none for a swath, or for
     * a bucket that is empty or has changed since the snapshot: ask for its {@link #batches}. Fails as that does.
     */
    List<BucketStatistics> bucketStatistics(DatasetId dataset, TimeRange times, long snapshot, int limit);

    /**
     * The ingests that follow a serial (the log index of a commit), in order, whether or not they have been replaced
     * since. Deletes, and ingests of no cells, are left out. If they are large there may be fewer than the limit: only
     * an empty list marks the end.
     */
    List<Ingest> ingestsAfter(long serial, int limit);

    /**
     * At least those ingests, in order, that have a piece or a halo supplement in the period of one of some base tiles.
     * Those of datasets that no job can read any more are left out.
     */
    Stream<Ingest> ingestsAround(List<Tile> baseTiles);

    /**
     * The ingests of one dataset up to a serial, in order, whether or not they have been replaced since. Each is loaded
     * when its turn comes, and left out if it is gone by then.
     */
    Stream<Ingest> ingestsOf(DatasetId dataset, long lastSerial);

    /** An estimate of what the catalog needs and cannot wait for: datasets, splits, and the entry being applied. */
    long heapBytes();

    /** What a dataset holds at the newest version. */
    Summary summary(String name);

    /**
     * The batches that one commit or one compaction made.
     *
     * @param batches at least one. Those of a large ingest are read as they are reached, unless they have gone by then.
     */
    record Ingest(long serial, DatasetId dataset, Iterable<StoredBatch> batches) {}

    /**
     * The size and extent of a dataset at the newest version.
     *
     * @param times from the first live step to just past the last; for a swath, the times of the batches with a live
     *     granule. Empty if the dataset is empty or timeless.
     * @param cells of a partly replaced batch, its live units' share is counted, which for a swath is an estimate
     * @param bytes one copy of the batches that have a live unit
     */
    record Summary(long units, Optional<TimeRange> times, long cells, long bytes) {}
}
