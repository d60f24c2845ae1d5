package org.trixel.node.ingest;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.DescriptionWire;
import org.trixel.protocol.v1.DescriptionProto;
import org.trixel.protocol.v1.IngestManifest;

/** Compares the {@link FileDescription} of each new unit with that of the stored one that it would replace. */
record DescriptionCheck(Catalog catalog, Dataset dataset) {
    private static final int DIFFERENCES_SHOWN = 5;

    /** For the first of the manifest's units that differs. */
    Optional<TrixelException> refusalOf(IngestManifest manifest) {
        IngestRegistry registry = catalog.ingests();
        LongFunction<DescriptionProto> inCatalog = key -> registry.description(dataset.id(), key);
        // For each new description, the stored one that it was last found to fit.
        long[] fitting = new long[manifest.getDescriptionsCount()];
        Function<String, Optional<TimeRange>> storedTimes = registry.timesOfGranules(dataset.id());
        for (int unit = 0; unit < manifest.getUnitDescriptionsCount(); unit++) {
            int index = manifest.getUnitDescriptions(unit) - 1;
            long storedKey = index < 0 ? 0 : registry.descriptionReplacedBy(dataset.id(), manifest, unit);
            Optional<TimeRange> times = index >= 0 && manifest.getGranulesCount() > 0
                    ? storedTimes.apply(manifest.getGranules(unit))
                    : Optional.empty();
            if (times.isPresent()) {
                CellWindow held = storedKey == 0
                        ? CellWindow.EVERYTHING
                        : CellWindow.exportedIn(DescriptionWire.decode(inCatalog.apply(storedKey), inCatalog));
                if (!CellWindow.exportedIn(described(manifest, index)).holds(held.during(times.get()))) {
                    return Optional.of(refusalOfPart(nameOf(manifest, unit)));
                }
            }
            if (storedKey == 0 || storedKey == fitting[index]) {
                continue;
            }
            FileDescription stored = DescriptionWire.decode(inCatalog.apply(storedKey), inCatalog);
            FileDescription given = described(manifest, index);
            if (!given.mayReplace(stored, dataset.id(), text -> SnapshotName.isFullAnd(text, this::isInHistory))) {
                return Optional.of(refusal(nameOf(manifest, unit), stored, given));
            }
            fitting[index] = storedKey;
        }
        return Optional.empty();
    }

    private static FileDescription described(IngestManifest manifest, int index) {
        return DescriptionWire.decode(
                manifest.getDescriptions(index),
                key -> Iterables.find(manifest.getDescriptionsList(), each -> each.getKey() == key));
    }

    private TrixelException refusalOfPart(String granule) {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "Dataset '%s' already has %s, which may have cells outside the --time or --region that the new one was"
                        + " exported with. Nothing was ingested. If the two have no cell in common, rename the new file to"
                        + " keep both. To discard the stored one, add --replace.",
                dataset.name(),
                granule);
    }

    private boolean isInHistory(SnapshotName name) {
        try {
            catalog.view().checkSnapshotId(name, List.of());
            return true;
        } catch (TrixelException _) {
            return false;
        }
    }

    private TrixelException refusal(String unit, FileDescription stored, FileDescription given) {
        List<String> places = stored.differencesFrom(given);
        return new TrixelException(
                ErrorCode.SCHEMA_MISMATCH,
                "Dataset '%s' already has %s, from a file that described itself otherwise: %s%s. Nothing was ingested. If the"
                        + " new data is of another series, such as another member or experiment, create a dataset for it"
                        + " with --like. To discard what is stored, add --replace.",
                dataset.name(),
                unit,
                places.stream()
                        .limit(DIFFERENCES_SHOWN)
                        .map(place -> "%s was %s, and is now %s"
                                .formatted(nameOf(place), quoted(stored.at(place)), quoted(given.at(place))))
                        .collect(Collectors.joining("; ")),
                places.size() > DIFFERENCES_SHOWN
                        ? places.stream()
                                .skip(DIFFERENCES_SHOWN)
                                .limit(4 * DIFFERENCES_SHOWN)
                                .map(DescriptionCheck::nameOf)
                                .collect(Collectors.joining(", ", "; among the other differences are ", ""))
                        : "");
    }

    private String nameOf(IngestManifest manifest, int unit) {
        if (manifest.getGranulesCount() > 0) {
            return "a granule '%s'".formatted(manifest.getGranules(unit));
        }
        return dataset.schema().isTimeless()
                ? "its cells"
                : "the step " + dataset.schema().calendar().format(manifest.getSteps(unit));
    }

    private static String nameOf(String place) {
        return place.replaceFirst("^[: ]", "");
    }

    private static String quoted(String value) {
        return value.isEmpty() ? "absent" : "'" + value + "'";
    }
}
