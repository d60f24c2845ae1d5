package org.trixel.catalog.state.commands;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.UnitRecord;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Experiment;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.IngestManifest;

/** The units that a manifest lists, each by its index in that list, with the batches that have its cells. */
final class ManifestUnits {
    private final IngestManifest manifest;
    private final StoreKey prefix;
    private final long serial;

    /** A unit in the high half and a batch in the low: there can be millions, too many for an object each. */
    private final long[] places;

    /** @param serial that of the manifest's batches */
    ManifestUnits(IngestManifest manifest, DatasetId dataset, long serial) {
        this.manifest = manifest;
        this.prefix = CatalogTable.UNITS.key.and(dataset);
        this.serial = serial;
        places = IntStream.range(0, manifest.getBatchesCount())
                .boxed()
                .flatMapToLong(batch -> manifest.getBatches(batch).getUnitsList().stream()
                        .distinct()
                        .mapToLong(unit -> (long) unit << Integer.SIZE | batch))
                .sorted()
                .toArray();
    }

    int count() {
        return manifest.getGranulesCount() + manifest.getStepsCount();
    }

    StoreKey keyOf(int index) {
        return manifest.getGranulesCount() > 0
                ? prefix.and(manifest.getGranules(index))
                : prefix.and(manifest.getSteps(index));
    }

    UnitRecord recordOf(int index, long version) {
        int unit = manifest.getFirstUnit() + index;
        UnitRecord.Builder record = UnitRecord.newBuilder().setVersion(version);
        int found = Arrays.binarySearch(places, (long) unit << Integer.SIZE);
        for (int next = found < 0 ? -found - 1 : found;
                next < places.length && places[next] >> Integer.SIZE == unit;
                next++) {
            record.addPlacesBuilder()
                    .setSerial(serial)
                    .setBatch((int) places[next])
                    .setUnit(unit);
        }
        if (manifest.getExperimentsCount() > 0) {
            record.setExperiment(manifest.getExperiments(index));
        }
        if (manifest.getUnitDescriptionsCount() > 0 && manifest.getUnitDescriptions(index) > 0) {
            record.setDescription(manifest.getDescriptions(manifest.getUnitDescriptions(index) - 1)
                    .getKey());
        }
        return record.build();
    }

    /** Refuses to replace a unit that is newer than the version seen, or that is of another experiment. */
    void checkMayReplace(int index, UnitRecord older, WriteConflicts conflicts, Dataset dataset) {
        conflicts.checkUnit(older);
        if (manifest.getExperimentsCount() > 0
                && !manifest.getReplacesExperiments()
                && new Experiment(manifest.getExperiments(index)).contradicts(new Experiment(older.getExperiment()))) {
            throw new TrixelException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "The ingest has the step %s of the experiment '%s', but dataset '%s' has it of '%s', so nothing was"
                            + " changed. Create a dataset for each experiment with --like; or, to replace the steps after"
                            + " all, add --replace, or first remove them with `trixel delete %s --time START END`.",
                    dataset.schema().calendar().format(manifest.getSteps(index)),
                    manifest.getExperiments(index),
                    dataset.name(),
                    older.getExperiment(),
                    dataset.name());
        }
    }
}
