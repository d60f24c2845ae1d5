package org.trixel.node.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.trixel.catalog.Catalog;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.IngestManifest;

/**
 * Refuses a unit that would replace one with which it may share only its time or name: one whose file described itself
 * otherwise, a step of another series, or a granule of other times. Some products give all their files one base name, and tell them
 * apart by folder.
 *
 * <p>It reads this node's replica of the catalog, which may be behind. That loses nothing: a commit that would replace
 * anything newer than the version seen before the check is a write conflict, and is checked again.
 */
record NamesakeCheck(
        Catalog catalog,
        Dataset dataset,
        Granules granules,
        Supplier<Stream<List<IngestUnit.Step>>> boundedSteps,
        Supplier<Stream<IngestManifest>> manifests) {
    interface Granules {
        /** Gives each granule's name, and the span of its cells' times if it has any. */
        void forEach(BiConsumer<String, Optional<TimeRange>> action);
    }

    private record Namesake(String name, Optional<TimeRange> times, TimeRange stored) {}

    void run(Duration timeout) {
        if (refusal().isEmpty()) {
            return;
        }
        // The other may just have been deleted.
        catalog.sync(timeout);
        Optional<TrixelException> refusal = refusal();
        if (refusal.isPresent()) {
            throw refusal.get();
        }
    }

    private Optional<TrixelException> refusal() {
        var descriptions = new DescriptionCheck(catalog, dataset);
        return namesakes().stream()
                .findFirst()
                .map(this::refusalOf)
                .or(() -> manifests
                        .get()
                        .flatMap(manifest -> descriptions.refusalOf(manifest).stream())
                        .findFirst())
                .or(() -> boundedSteps
                        .get()
                        .flatMap(part -> new StepLengthCheck(catalog, dataset, part).refusal().stream())
                        .findFirst());
    }

    private TrixelException refusalOf(Namesake namesake) {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "Dataset '%s' already has a granule '%s', with %s, and the new one has %s. Nothing was ingested."
                        + " To keep both, rename the new file, or ingest a link to it under another name. To discard"
                        + " the stored one, add --replace.",
                dataset.name(),
                namesake.name(),
                describe(namesake.stored()),
                namesake.times().map(this::describe).orElse("no cells"));
    }

    private List<Namesake> namesakes() {
        Function<String, Optional<TimeRange>> storedTimes = catalog.ingests().timesOfGranules(dataset.id());
        List<Namesake> found = new ArrayList<>();
        granules.forEach((name, times) -> storedTimes
                .apply(name)
                .filter(stored -> !IngestUnit.Granule.mayBeNewEdition(stored, times))
                .ifPresent(stored -> found.add(new Namesake(name, times, stored))));
        return found;
    }

    private String describe(TimeRange times) {
        Calendar calendar = dataset.schema().calendar();
        return "cells from %s to %s".formatted(calendar.format(times.start()), calendar.format(times.end() - 1));
    }
}
