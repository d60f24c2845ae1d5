package org.trixel.catalog.state.queries;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.placement.SeatPlan;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.VoterSeat;
import org.trixel.catalog.state.limits.DatasetCheck;
import org.trixel.catalog.state.limits.EntryBudget;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.DatasetTable;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.JobTable;
import org.trixel.catalog.state.tables.MemberRegistry;
import org.trixel.catalog.state.tables.RegionFileTable;
import org.trixel.catalog.state.tables.SnapshotNames;
import org.trixel.catalog.state.tables.StateFormat;
import org.trixel.catalog.state.tables.TileMapTable;
import org.trixel.catalog.state.tables.TimeIndex;
import org.trixel.catalog.state.tables.UserTable;
import org.trixel.catalog.state.tables.VersionGaps;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.InstallationRecord;
import org.trixel.catalog.v1.Registration;
import org.trixel.catalog.v1.Totals;
import org.trixel.catalog.v1.UnitRecord;
import org.trixel.catalog.view.BucketStatistics;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.CatalogView.Ingest;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.JobRecord;

/**
 * The {@link CatalogView} of a replica: snapshot reads of the store, which do not wait for the thread that applies
 * entries. After each entry, {@code CatalogReplica} publishes the head, the datasets, the members and the tile map here
 * as one immutable value. Batches are read from the store on demand, by {@link BatchSearches}. Thread-safe.
 *
 * <p>The store may be a little ahead of the published head, so every answer is cut to a version.
 */
public final class StateView implements CatalogView {
    /**
     * How many job records are read at once. A record may have tens of megabytes, however small the request that names
     * it.
     */
    private static final int MAX_JOB_READS = 2;

    private record Published(
            Head head,
            SortedMap<String, Dataset> datasets,
            DroppedDatasets dropped,
            MemberRegistry memberRegistry,
            TileMap tileMap) {}

    private final KeyValueStore store;
    private final Federation initialMembers;
    private final TileMap firstMap;
    private final CompactionReadGuard compactionReadGuard =
            new CompactionReadGuard(() -> storedHead().getLastCompaction());
    private final BatchSearches searches;
    private final RecentChanges recentChanges = new RecentChanges();
    private final Semaphore jobReads = new Semaphore(MAX_JOB_READS);

    private volatile Published published;
    private volatile UserTable users;
    private volatile long datasetBytes;
    private volatile long lastStandIn;
    private volatile IntSupplier foundingFormat = () -> StateFormat.NEWEST;
    private volatile @Nullable NextSeats nextSeats;

    /** Kept because the copy rule is asked for with every piece. */
    private record NextSeats(MemberRegistry registry, int format, SeatPlan plan) {
        @SuppressWarnings("ReferenceEquality") // A registry is replaced whole, and is costly to compare.
        boolean isOf(MemberRegistry current, int formatInForce) {
            return registry == current && format == formatInForce;
        }
    }

    private volatile @Nullable EntryBudget applying;

    public StateView(KeyValueStore store, Federation initialMembers) {
        this.store = store;
        this.searches = new BatchSearches(store, this);
        this.initialMembers = initialMembers;
        this.firstMap = TileMap.of(initialMembers);
        StateFormat.check(storedHead());
        this.users = new UserTable(store);
        MemberRegistry memberRegistry = MemberRegistry.load(store, initialMembers);
        this.published = new Published(
                storedHead(),
                DatasetTable.load(store, Map.of()),
                DroppedDatasets.load(store, _ -> Optional.empty()),
                memberRegistry,
                storedMap(memberRegistry));
        weighDatasets();
    }

    /** Applies one entry, whose charges count towards {@link #heapBytes} meanwhile. */
    public <T> T whileApplying(Function<EntryBudget, T> work) {
        EntryBudget budget = new EntryBudget(residentBytes());
        applying = budget;
        try {
            return work.apply(budget);
        } finally {
            applying = null;
        }
    }

    private void weighDatasets() {
        datasetBytes = Stream.concat(datasetsByName().values().stream(), droppedDatasets().stream())
                .mapToLong(DatasetCheck::heapBytes)
                .sum();
    }

    public void publish(Head head, TileMap map) {
        if (head.getUsersChangedAt() != head().getUsersChangedAt()) {
            users = new UserTable(store);
        }
        published = new Published(head, published.datasets(), published.dropped(), memberRegistry(), map);
    }

    public void publishStandIn(Head head, TileMap map) {
        lastStandIn = head.getIndex();
        publish(head, map);
    }

    /** No later entry has listed a stand-in since this view was made. */
    long lastStandIn() {
        return lastStandIn;
    }

    public void publishFromStore() {
        users = new UserTable(store);
        publishFromStore(
                DatasetTable.load(store, published.datasets()), DroppedDatasets.load(store, _ -> Optional.empty()));
        lastStandIn = head().getIndex();
    }

    /** Decodes no dataset but the one that the entry changed, since all of them may take a hundred megabytes. */
    public void publishAfterEntry(Optional<String> changedDataset) {
        SortedMap<String, Dataset> known = published.datasets();
        publishFromStore(
                changedDataset
                        .map(name -> DatasetTable.reload(store, known, name))
                        .orElse(known),
                DroppedDatasets.load(store, this::datasetById));
    }

    private void publishFromStore(SortedMap<String, Dataset> datasets, DroppedDatasets dropped) {
        MemberRegistry memberRegistry = MemberRegistry.load(store, initialMembers);
        published = new Published(
                storedHead(),
                datasets,
                dropped,
                memberRegistry,
                storedHead().getMapIndex() == tileMap().index()
                        ? tileMap().withFederation(memberRegistry.federation())
                        : storedMap(memberRegistry));
        weighDatasets();
    }

    private TileMap storedMap(MemberRegistry memberRegistry) {
        return TileMapTable.load(store, firstMap.withFederation(memberRegistry.federation()), storedHead());
    }

    public Head head() {
        return published.head();
    }

    @Override
    public int format() {
        return formatAt(head());
    }

    @Override
    public int formatOf(long version) {
        Head head = headAt(version);
        return head.getFormatEndsMap().entrySet().stream()
                .filter(end -> version < end.getValue())
                .map(Map.Entry::getKey)
                .reduce(formatAt(head), Math::min);
    }

    private int formatAt(Head head) {
        return head.getIndex() < 0 ? foundingFormat.getAsInt() : head.getFormat();
    }

    @Override
    public String snapshotId(long version, Collection<DatasetId> datasets) {
        VersionGaps.checkOutside(headAt(version), version);
        return SnapshotNames.of(store, version, datasets).toString();
    }

    @Override
    public void checkSnapshotId(SnapshotName name, Collection<DatasetId> datasets) {
        VersionGaps.checkOutside(headAt(name.version()), name.version());
        SnapshotNames.check(store, name, datasets);
    }

    public void setFoundingFormat(IntSupplier format) {
        foundingFormat = format;
    }

    public CompactionReadGuard compactionReadGuard() {
        return compactionReadGuard;
    }

    public RecentChanges recentChanges() {
        return recentChanges;
    }

    /** Never behind the head. */
    public UserTable users() {
        return users;
    }

    public MemberRegistry memberRegistry() {
        return published.memberRegistry();
    }

    Head headAt(long snapshot) {
        Head head = head();
        if (snapshot < 0 || snapshot > head.getVersion()) {
            throw new TrixelException(
                    ErrorCode.UNKNOWN_SNAPSHOT,
                    "There is no version %d; the newest is %d.",
                    snapshot,
                    head.getVersion());
        }
        return head;
    }

    public Map<String, Dataset> datasetsByName() {
        return published.datasets();
    }

    @Override
    public Collection<Dataset> droppedDatasets() {
        return published.dropped().readable().values();
    }

    Optional<BatchRecord> findRecord(long serial, int number) {
        return store.get(BatchTable.keyOf(serial, number), BatchRecord.parser());
    }

    BatchRecord record(long serial, int number) {
        return findRecord(serial, number)
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.DATA_UNAVAILABLE, "Batch %d of entry %d has been removed.", number, serial));
    }

    Member member(String name) {
        return federation().member(name);
    }

    @Override
    public long version() {
        return head().getVersion();
    }

    @Override
    public long index() {
        return head().getIndex();
    }

    @Override
    public List<Dataset> datasets() {
        return List.copyOf(datasetsByName().values());
    }

    @Override
    public Optional<Dataset> dataset(String name) {
        return Optional.ofNullable(datasetsByName().get(name));
    }

    @Override
    public Optional<Dataset> datasetById(DatasetId id) {
        Published now = published;
        return Optional.ofNullable(now.datasets().get(id.name()))
                .filter(dataset -> dataset.id().equals(id))
                .or(() -> Optional.ofNullable(now.dropped().readable().get(id)));
    }

    @Override
    public long horizon() {
        return head().getExpiry().getHorizon();
    }

    public boolean hasDropsToClear() {
        return published.dropped().isAnyLeft();
    }

    @Override
    public Optional<JobRecord> job(JobId id) {
        InterruptibleWaits.acquire(jobReads, 1);
        try {
            return JobTable.named(store, id)
                    .filter(job -> job.getSnapshot() <= version())
                    .flatMap(job -> RegionFileTable.whole(store, job));
        } finally {
            jobReads.release();
        }
    }

    @Override
    public boolean isCancelled(JobId id) {
        return store.get(CatalogTable.CANCELLED_JOBS.key.and(id)).isPresent();
    }

    @Override
    public Optional<String> diskOf(Member member) {
        return DiskTable.of(store, member.name()).map(Registration::getDisk);
    }

    @Override
    public long startsOf(Member member) {
        return DiskTable.of(store, member.name()).map(Registration::getStarts).orElse(0L);
    }

    @Override
    public List<Member> voters() {
        List<String> seats = head().getSeatsList();
        return seats.isEmpty()
                ? InitialVoters.of(initialMembers)
                : seats.stream().map(id -> member(VoterSeat.parse(id).node())).toList();
    }

    @Override
    public List<VoterSeat> seats() {
        return head().getSeatsList().stream().map(VoterSeat::parse).toList();
    }

    @Override
    public boolean isLagging(VoterSeat seat) {
        return head().getLaggingList().contains(seat.id());
    }

    @Override
    public TileMap tileMap() {
        return published.tileMap();
    }

    @Override
    public SplitSettings splitting() {
        return SplitSettings.of(head().getSplitting());
    }

    @Override
    public CopyRule copyRule() {
        return nextSeats().copyRule();
    }

    @Override
    public SeatPlan nextSeats() {
        MemberRegistry registry = memberRegistry();
        int format = format();
        NextSeats known = nextSeats;
        if (known == null || !known.isOf(registry, format)) {
            known = new NextSeats(registry, format, registry.nextSeats(format));
            nextSeats = known;
        }
        return known.plan();
    }

    @Override
    public Federation federation() {
        return memberRegistry().federation();
    }

    @Override
    public SeatPlan seatPlan() {
        return memberRegistry().seats();
    }

    @Override
    public List<StoredBatch> batches(DatasetId dataset, TimeRange times, long snapshot) {
        return searches.batches(dataset, times, snapshot);
    }

    @Override
    public boolean readsAlike(Collection<DatasetId> datasets, TimeRange times, long earlier, long later) {
        return recentChanges.leaveAlone(datasets, times, earlier, later);
    }

    @Override
    public void visitBatches(DatasetId dataset, TimeRange times, Predicate<StoredBatch> visitor) {
        searches.visitBatches(dataset, times, visitor);
    }

    @Override
    public TimeRange firstPage(DatasetId dataset, TimeRange times) {
        return searches.firstPage(dataset, times);
    }

    @Override
    public void forEachEmptyGranule(DatasetId swath, ObjLongConsumer<String> action) {
        StoreKey granules = CatalogTable.UNITS.key.and(swath);
        store.scan(granules, granules.end(), (key, row) -> {
            UnitRecord granule = KeyValueStore.parse(row, UnitRecord.parser());
            if (granule.getPlacesCount() == 0) {
                action.accept(key.textAfter(granules), granule.getVersion());
            }
            return true;
        });
    }

    @Override
    public List<BucketStatistics> bucketStatistics(DatasetId dataset, TimeRange times, long snapshot, int limit) {
        return searches.bucketStatistics(dataset, times, snapshot, limit);
    }

    @Override
    public List<Ingest> ingestsAfter(long serial, int limit) {
        return new IngestPages(store, this).after(serial, limit);
    }

    @Override
    public Stream<Ingest> ingestsAround(List<Tile> baseTiles) {
        Published now = published;
        List<TimeRange> periods =
                baseTiles.stream().map(Tile::period).distinct().toList();
        Consumer<TimeIndex.Visitor> search = visitor -> periods.forEach(
                period -> Stream.concat(now.datasets().values().stream(), now.dropped().readable().values().stream())
                        .forEach(dataset -> TimeIndex.searchAround(store, dataset, period, visitor)));
        return new IngestPages(store, this).foundBy(search, now.head().getIndex());
    }

    @Override
    public Stream<Ingest> ingestsOf(DatasetId dataset, long lastSerial) {
        return new IngestPages(store, this)
                .foundBy(visitor -> TimeIndex.searchAll(store, dataset, visitor), Math.min(lastSerial, index()));
    }

    @Override
    public long heapBytes() {
        EntryBudget entry = applying;
        return residentBytes() + (entry == null ? 0 : entry.heapBytes());
    }

    private long residentBytes() {
        return datasetBytes + tileMap().heapBytesOfSplits();
    }

    @Override
    public Summary summary(String name) {
        Dataset dataset = DatasetTable.named(datasetsByName(), name);
        Totals totals = BatchTable.totals(store, dataset.id());
        Optional<TimeRange> times = liveTimes(dataset);
        // Read last, since those rows may have been of an installation that has just begun.
        Head head = storedHead();
        if (BulkIngestTable.isInstallingInto(head, dataset.id())) {
            InstallationRecord under = head.getInstallation();
            totals = under.getTotalsBefore();
            times = under.hasTimesBefore() ? Optional.of(ModelWire.decode(under.getTimesBefore())) : Optional.empty();
        } else if (!totals.equals(BatchTable.totals(store, dataset.id()))) {
            // Or of one that has just ended.
            return summary(name);
        }
        return new Summary(totals.getUnits(), times, totals.getCells(), totals.getBytes());
    }

    private Optional<TimeRange> liveTimes(Dataset dataset) {
        if (dataset.schema().isTimeless()) {
            return Optional.empty();
        }
        if (dataset.schema().geometry() instanceof Geometry.Swath) {
            return compactionReadGuard.read(() -> TimeIndex.span(store, dataset.id()));
        }
        StoreKey steps = CatalogTable.UNITS.key.and(dataset.id());
        return Stream.concat(store.firstKey(steps).stream(), store.lastKey(steps).stream())
                .map(step -> new TimeRange(step.numberFromEnd(0), step.numberFromEnd(0) + 1))
                .reduce(TimeRange::span);
    }

    public Head storedHead() {
        return store.get(CatalogTable.HEAD.key, Head.parser())
                .orElse(Head.newBuilder()
                        .setFormat(StateFormat.NEWEST)
                        .setIndex(-1)
                        .build());
    }
}
