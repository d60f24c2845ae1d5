package org.trixel.node.data;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.mesh.Trixel;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.CentreBox;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/**
 * Adds up what some of a dataset's batches hold at a snapshot, from the catalog alone. It keeps a page of batches at a
 * time, and eight bytes for each of their units. For one thread.
 */
final class DatasetSurvey {
    private final CatalogView catalog;
    private final Dataset dataset;
    private final long snapshot;
    private final Consumer<StoredBatch.Unit> onUnit;

    /** Steps, or the hashes of granules' names. A unit may be spread over several batches. */
    private final LongStream.Builder units = LongStream.builder();

    private final Set<Trixel> trixels = new HashSet<>();
    private Optional<StoredBatch.Unit> first = Optional.empty();
    private Optional<StoredBatch.Unit> last = Optional.empty();
    private long cells;
    private long bytes;

    DatasetSurvey(CatalogView catalog, Dataset dataset, long snapshot) {
        this(catalog, dataset, snapshot, _ -> {});
    }

    /** @param onUnit is told of each unit, once for each batch that has some of it */
    DatasetSurvey(CatalogView catalog, Dataset dataset, long snapshot, Consumer<StoredBatch.Unit> onUnit) {
        this.onUnit = onUnit;
        this.catalog = catalog;
        this.dataset = dataset;
        this.snapshot = snapshot;
    }

    /** The times of a unit's cells, without a step's bounds. */
    static TimeRange timesOf(StoredBatch.Unit unit) {
        return unit.step().isPresent()
                ? new TimeRange(unit.step().getAsLong(), unit.step().getAsLong() + 1)
                : unit.times();
    }

    /** Takes in the batches that overlap a range. */
    DatasetSurvey over(TimeRange times) {
        for (long start = times.start(); start < times.end(); ) {
            TimeRange rest = new TimeRange(start, times.end());
            TimeRange page = dataset.schema().isTimeless() ? rest : catalog.firstPage(dataset.id(), rest);
            for (StoredBatch batch : catalog.batches(dataset.id(), page, snapshot)) {
                // One that starts earlier was on an earlier page.
                if (start == times.start() || batch.times().start() >= start) {
                    add(batch);
                }
            }
            start = page.end();
        }
        return this;
    }

    private void add(StoredBatch batch) {
        TrixelException.throwIfInterrupted();
        List<StoredBatch.Unit> visible = batch.unitsAt(snapshot);
        if (visible.isEmpty()) {
            return;
        }
        for (StoredBatch.Unit unit : visible) {
            units.add(unit.key());
            onUnit.accept(unit);
            cells += unit.cells();
        }
        bytes += batch.bytes();
        first = Stream.concat(first.stream(), visible.stream())
                .min(Comparator.comparingLong(unit -> timesOf(unit).start()));
        last = Stream.concat(last.stream(), visible.stream())
                .max(Comparator.comparingLong(unit -> timesOf(unit).end()));
        if (!(dataset.schema().geometry() instanceof RectilinearGrid)) {
            batch.footprint().forEach(tile -> trixels.add(tile.trixel()));
        }
    }

    /** The unit with the earliest cell. */
    Optional<StoredBatch.Unit> first() {
        return first;
    }

    Optional<StoredBatch.Unit> last() {
        return last;
    }

    long cells() {
        return cells;
    }

    long bytes() {
        return bytes;
    }

    /** A number for each unit, ascending; for a grid these are its steps. This ends the survey. */
    long[] takeUnits() {
        long[] all = units.build().sorted().toArray();
        return IntStream.range(0, all.length)
                .filter(i -> i == 0 || all[i] != all[i - 1])
                .mapToLong(i -> all[i])
                .toArray();
    }

    /** Round the tiles that have its cells. Empty for a rectilinear grid, whose axes tell more. */
    Optional<CentreBox> boxOfTiles() {
        CentreBox.Builder box = new CentreBox.Builder();
        trixels.forEach(trixel -> box.add(TrixelCover.bounds(trixel)));
        return box.build();
    }
}
