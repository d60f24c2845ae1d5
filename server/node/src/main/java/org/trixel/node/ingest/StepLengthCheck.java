package org.trixel.node.ingest;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.trixel.catalog.Catalog;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.cells.StepSeries;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Refuses a step that would replace one of another {@link StepSeries}. Stored steps are listed only where bounds differ.
 *
 * @param added the ingest's steps that have bounds
 */
record StepLengthCheck(Catalog catalog, Dataset dataset, List<Step> added) {
    Optional<TrixelException> refusal() {
        Function<Long, Optional<TimeRange>> storedSpans = catalog.ingests().timesOfSteps(dataset.id());
        return added.stream()
                .flatMap(step ->
                        storedSpans
                                .apply(step.time())
                                .filter(span -> !span.equals(step.span()))
                                .map(step.span()::span)
                                .stream())
                .reduce(TimeRange::span)
                .flatMap(changed -> new StepSeries(added).clashWith(new StepSeries(storedIn(changed))))
                .map(clash -> refusal(clash.later(), clash.earlier().bounds()));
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
                        + " ingested. Give each series a dataset of its own. To discard what is stored, add"
                        + " --replace.",
                dataset.name(),
                calendar.format(step.time()),
                calendar.format(old.start()),
                calendar.format(old.end()),
                calendar.format(step.bounds().start()),
                calendar.format(step.bounds().end()));
    }
}
