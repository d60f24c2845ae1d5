package org.trixel.catalog.state.commands;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.trixel.catalog.state.tables.BatchTable;
import org.trixel.catalog.state.tables.BulkIngestTable;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.state.tables.RefusalTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.state.tables.VersionGaps;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.catalog.v1.BulkIngestRecord;
import org.trixel.catalog.v1.Command;
import org.trixel.catalog.v1.Head;
import org.trixel.catalog.v1.IngestRecord;
import org.trixel.catalog.v1.InstallationRecord;
import org.trixel.catalog.v1.PageRecord;
import org.trixel.catalog.v1.UnitRecord;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;

/**
 * Commits a bulk ingest over many entries, each of bounded work. It locks the dataset against other writes, and reserves
 * a version that the catalog has not reached. Then it reads the pages for conflicts, if there can be any, and writes
 * their rows as of that version, which no snapshot can name. Its last entry raises the catalog to the version, and so
 * shows all at once. Jobs never wait for it, and any node may propose the next entry.
 *
 * <p>A long installation reserves a version some way ahead, so that other datasets can be written meanwhile. The
 * numbers that are not used stand for the same cells as the one before them. An instance serves one entry.
 */
final class Installation {
    private static final int WORK_A_BATCH = 24;
    private static final int WORK_A_PERIOD = 4;
    private static final int BYTES_A_WORK = 128;
    private static final int MAX_PLACES_LOST_AT_ONCE = 64;

    /** An installation of fewer items than this takes the very next version. */
    private static final long MIN_ITEMS_FOR_SPARE_VERSIONS = 1 << 15;

    private static final long ITEMS_A_SPARE_VERSION = 512;

    /** Fewer than garbage collection passes over in one entry. */
    private static final long MAX_SPARE_VERSIONS = 4096;

    private final StateTransition transition;
    private final Dataset dataset;
    private final BulkIngestRecord bulk;
    private final BitSet chosen;
    private final InstallationRecord.Builder state;
    private final UUID ingest;
    private final CommitCommands commits;

    /** The units that this entry has written, since it cannot read them back, and a unit may be on several pages. */
    private final Map<ByteString, UnitRecord> written = new HashMap<>();

    private int work;

    Installation(StateTransition transition, Dataset dataset, BulkIngestRecord bulk) {
        this.transition = transition;
        this.dataset = dataset;
        this.bulk = bulk;
        chosen = BitSet.valueOf(bulk.getChosen().toByteArray());
        state = transition.head().getInstallationBuilder();
        ingest = UUID.fromString(state.getIngest());
        commits = new CommitCommands(transition, dataset);
    }

    /** Some 10 to 20 ms, where reading and writing a unit's row counts as one. */
    public static int workOfEntry() {
        return 3072;
    }

    static void begin(
            StateTransition transition,
            Dataset dataset,
            BulkIngestRecord bulk,
            Command.CommitPages commit,
            CatalogView.Summary before) {
        Head.Builder head = transition.head();
        WriteConflicts conflicts = new WriteConflicts(transition, dataset, commit.getSeenVersion());
        long spareVersions = bulk.getItems() < MIN_ITEMS_FOR_SPARE_VERSIONS
                ? 0
                : Math.min(MAX_SPARE_VERSIONS, bulk.getItems() / ITEMS_A_SPARE_VERSION);
        InstallationRecord.Builder state = InstallationRecord.newBuilder()
                .setIngest(UUID.fromString(commit.getIngest()).toString())
                .setDataset(dataset.id().toString())
                .setVersion(VersionGaps.after(head, head.getVersion()) + spareVersions)
                .setSeenVersion(commit.getSeenVersion())
                .setIsChecked(!bulk.getHasExperiments() && !conflicts.arePossible())
                .setTotalsBefore(BatchTable.totals(transition.store(), dataset.id()));
        before.times().map(ModelWire::encode).ifPresent(state::setTimesBefore);
        head.setInstallation(state);
    }

    void advance() {
        if (!state.getIsChecked()) {
            try {
                if (!visitPages(this::check)) {
                    return;
                }
            } catch (TrixelException refusal) {
                refuse(refusal);
                return;
            }
            state.setIsChecked(true).clearPage();
        }
        boolean isDone = visitPages(this::install);
        commits.finish(state.getVersion());
        state.setReplaced(state.getReplaced() + commits.unitsLost());
        if (isDone) {
            end();
        }
    }

    /**
     * Returns whether it has passed the last page.
     *
     * @param visitor works on a page from the state's item on, and returns whether it has reached its end
     */
    private boolean visitPages(Predicate<PageRecord> visitor) {
        for (int number = chosen.nextSetBit(state.getPage()); number >= 0; number = chosen.nextSetBit(number + 1)) {
            state.setPage(number);
            if (isSpent()) {
                return false;
            }
            PageRecord page =
                    transition.store().get(pageKey(), PageRecord.parser()).orElseThrow();
            // However large the page is, the entry must get on with it.
            work += Math.min(workOfEntry() / 2, 1 + page.getSerializedSize() / BYTES_A_WORK);
            if (!visitor.test(page)) {
                return false;
            }
            state.clearItem();
        }
        return true;
    }

    private boolean check(PageRecord page) {
        WriteConflicts conflicts = new WriteConflicts(transition, dataset, state.getSeenVersion());
        if (state.getItem() == 0) {
            work += conflicts.checkTombstones(page.getManifest());
        }
        ManifestUnits units = new ManifestUnits(page.getManifest(), dataset.id(), page.getSerial());
        while (state.getItem() < units.count()) {
            int unit = state.getItem();
            transition
                    .store()
                    .get(units.keyOf(unit), UnitRecord.parser())
                    .ifPresent(older -> units.checkMayReplace(unit, older, conflicts, dataset));
            state.setItem(unit + 1);
            work++;
            if (isSpent()) {
                break;
            }
        }
        return state.getItem() == units.count();
    }

    private boolean install(PageRecord page) {
        int batches = page.getManifest().getBatchesCount();
        ManifestUnits units = new ManifestUnits(page.getManifest(), dataset.id(), page.getSerial());
        while (state.getItem() < batches + units.count()) {
            int item = state.getItem();
            if (isSpent()) {
                if (item >= batches && looksAhead()) {
                    installAhead(units, item - batches);
                }
                return false;
            } else if (item < batches) {
                installBatch(page.getSerial(), item);
            } else if (!installUnit(units, item - batches)) {
                return false;
            }
            state.setItem(item + 1);
        }
        transition.pendingWrites().remove(pageKey());
        return true;
    }

    private boolean looksAhead() {
        return Feature.INSTALLATION_LOOKS_AHEAD.isIn(transition.head().getFormat());
    }

    /**
     * Installs those of the next units whose older batches this entry rewrites anyway. Otherwise units that alternate
     * among large batches would take an entry each. Later entries pass over them.
     */
    private void installAhead(ManifestUnits units, int from) {
        int end = commits.unitsLost() == 0 ? from : Math.min(units.count(), from + workOfEntry() - written.size());
        for (int unit = from, spent = 0; unit < end && spent < workOfEntry(); unit++) {
            UnitRecord older = latest(units.keyOf(unit)).orElse(UnitRecord.getDefaultInstance());
            spent += 1 + older.getPlacesCount() / 4;
            if (older.getPlacesCount() > 0
                    && older.getPlacesCount() <= MAX_PLACES_LOST_AT_ONCE
                    && older.getPlacesList().stream().allMatch(commits::isInALosingBatch)) {
                int before = work;
                var _ = installUnit(units, unit);
                spent += work - before - 1;
            }
        }
    }

    private Optional<UnitRecord> latest(StoreKey unit) {
        return Optional.ofNullable(written.get(unit.toByteString()))
                .or(() -> transition.store().get(unit, UnitRecord.parser()));
    }

    private void installBatch(long serial, int number) {
        BatchRecord staged = batchAt(serial, number);
        commits.put(staged.toBuilder().setVersion(state.getVersion()).build());
        work += workOf(staged);
    }

    private BatchRecord batchAt(long serial, int number) {
        return transition
                .store()
                .get(BatchTable.keyOf(serial, number), BatchRecord.parser())
                .orElseThrow();
    }

    /** That of writing its record, and of counting it. */
    private static int workOf(BatchRecord batch) {
        return WORK_A_BATCH
                + WORK_A_PERIOD * batch.getFootprint().getPeriodsCount()
                + batch.getSerializedSize() / BYTES_A_WORK;
    }

    /** Each batch that loses a unit is taken out of the counts, and put back, when the entry ends. */
    private void lose(UnitRecord older) {
        int ofBatches = 0;
        for (UnitRecord.Place place : commits.lose(older)) {
            ofBatches += 2 * workOf(batchAt(place.getSerial(), place.getBatch()));
        }
        // However large the first unit's batches are, the entry must get on with their other units.
        work += commits.unitsLost() == 1 ? Math.min(workOfEntry() / 4, ofBatches) : ofBatches;
        work += older.getPlacesCount() / 4;
    }

    /** Returns false if the unit that it replaces is in so many batches that it has only been hidden in some. */
    private boolean installUnit(ManifestUnits units, int unit) {
        StoreKey key = units.keyOf(unit);
        UnitRecord record = units.recordOf(unit, state.getVersion());
        UnitRecord older = latest(key).orElse(null);
        if (older != null && older.getVersion() == state.getVersion()) {
            if (looksAhead() && older.getPlacesList().containsAll(record.getPlacesList())) {
                work += 1 + older.getPlacesCount() / 4;
                return true;
            }
            record = older.toBuilder().addAllPlaces(record.getPlacesList()).build();
        } else if (older != null && older.getPlacesCount() > MAX_PLACES_LOST_AT_ONCE) {
            List<UnitRecord.Place> places = older.getPlacesList();
            commits.lose(places.subList(0, MAX_PLACES_LOST_AT_ONCE));
            List<UnitRecord.Place> rest = places.subList(MAX_PLACES_LOST_AT_ONCE, places.size());
            transition
                    .pendingWrites()
                    .put(key, older.toBuilder().clearPlaces().addAllPlaces(rest).build());
            return false;
        } else {
            if (older != null) {
                lose(older);
            }
            commits.countIngested(1, state.getVersion());
        }
        written.put(key.toByteString(), record);
        transition.pendingWrites().put(key, record);
        work += 1 + record.getPlacesCount() / 4;
        return true;
    }

    /** A recovery may have led past the reserved version. No snapshot lies between, so the rows show just the same. */
    private void end() {
        Head.Builder head = transition.head();
        long version = Math.max(state.getVersion(), VersionGaps.after(head, head.getVersion()));
        IngestRecord.Builder outcome = IngestRecord.newBuilder()
                .setVersion(version)
                .setSerial(head.getIndex())
                .setReplaced(state.getReplaced())
                .setDataset(state.getDataset());
        head.clearInstallation();
        transition.advanceTo(version);
        // Earlier entries wrote most of its rows.
        transition.noteCellsChanged(dataset.id(), TimeRange.ALWAYS);
        LeaseCommands.end(transition, ingest);
        transition.pendingWrites().put(CatalogTable.INGEST_IDS.key.and(ingest.toString()), outcome.build());
        if (chosen.cardinality() == bulk.getPages()) {
            BulkIngestTable.remove(transition.pendingWrites(), ingest);
        }
    }

    /** The ingest stays open. A refused entry has no effect, so the lock could not be released by throwing. */
    private void refuse(TrixelException refusal) {
        RefusalTable.recordCommitOf(transition.pendingWrites(), ingest, refusal);
        transition.head().clearInstallation();
    }

    private StoreKey pageKey() {
        return BulkIngestTable.pagesOf(ingest).and(state.getPage());
    }

    private boolean isSpent() {
        return work >= workOfEntry();
    }
}
