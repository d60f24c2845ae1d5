package org.trixel.node.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.catalog.Catalog;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Tells a new edition of a step from a step of another series that has its stamp, such as a month from its first day. A
 * correction may change a step's bounds as it likes. But the shorter of the two is no such thing, if a neighbour of its
 * own length lies within the longer.
 *
 * @param added the ingest's steps that have bounds
 */
record StepLengthCheck(Catalog catalog, Dataset dataset, List<Step> added) {
    Optional<TrixelException> refusal() {
        Function<Long, Optional<TimeRange>> storedSpans = catalog.ingests().timesOfSteps(dataset.id());
        return added.stream()
                .flatMap(step -> storedSpans
                        .apply(step.time())
                        .filter(span -> !areAboutAsLong(span, step.span()))
                        .flatMap(span -> refusalOf(step, storedIn(span.span(step.span()))))
                        .stream())
                .findFirst();
    }

    private Optional<TrixelException> refusalOf(Step step, List<Step> stored) {
        return stored.stream()
                .filter(old -> old.time() == step.time())
                .map(Step::bounds)
                .filter(old ->
                        isOfSeriesWithin(old, stored, step.bounds()) || isOfSeriesWithin(step.bounds(), added, old))
                .findFirst()
                .map(old -> refusal(step, old));
    }

    private static boolean isOfSeriesWithin(TimeRange shorter, List<Step> series, TimeRange longer) {
        return shorter.length() > 0
                && series.stream()
                        .map(Step::bounds)
                        .filter(other -> other.start() == shorter.end() || other.end() == shorter.start())
                        .anyMatch(neighbour -> areAboutAsLong(neighbour, shorter) && longer.contains(neighbour));
    }

    /** As months are. */
    private static boolean areAboutAsLong(TimeRange one, TimeRange other) {
        return Math.abs(one.length() - other.length()) <= Math.min(one.length(), other.length()) / 8;
    }

    private List<Step> storedIn(TimeRange times) {
        List<Step> stored = new ArrayList<>();
        long version = catalog.view().version();
        catalog.view().visitBatches(dataset.id(), times, batch -> {
            stored.addAll(batch.boundedStepsIn(times.widenedBy(1), version));
            return true;
        });
        return stored;
    }

    private TrixelException refusal(Step step, TimeRange old) {
        Calendar calendar = dataset.schema().calendar();
        return new TrixelException(
                ErrorCode.SCHEMA_MISMATCH,
                "Dataset '%s' already has the step %s, from %s to %s, and the new one runs from %s to %s. Nothing was"
                        + " ingested. Give steps of another length a dataset of their own. To discard what is stored, add"
                        + " --replace.",
                dataset.name(),
                calendar.format(step.time()),
                calendar.format(old.start()),
                calendar.format(old.end()),
                calendar.format(step.bounds().start()),
                calendar.format(step.bounds().end()));
    }
}
