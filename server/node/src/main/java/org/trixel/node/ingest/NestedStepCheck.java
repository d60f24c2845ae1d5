package org.trixel.node.ingest;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.trixel.catalog.Catalog;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.IngestUnit.Step;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Calendar;
import org.trixel.model.time.TimeRange;

/**
 * Refuses a mean or a composite whose bounds hold a much shorter step's, or lie within a much longer one's, whatever
 * their lengths. Archives keep daily and eight-day files side by side, and together those count each day twice. It
 * compares an ingest's steps with each other, and with those that this node's replica of the catalog has.
 */
final class NestedStepCheck {
    private final Catalog catalog;
    private final Dataset dataset;
    private final List<Step> added;

    private NestedStepCheck(Catalog catalog, Dataset dataset, List<Step> added) {
        this.catalog = catalog;
        this.dataset = dataset;
        this.added = added;
    }

    static void run(Catalog catalog, Dataset dataset, List<IngestUnit> units, Duration timeout) {
        List<Step> steps = units.stream()
                .<Step>mapMulti((unit, sink) -> {
                    if (unit instanceof Step step && step.bounds().length() > 0) {
                        sink.accept(step);
                    }
                })
                .toList();
        var check = new NestedStepCheck(catalog, dataset, steps);
        if (!steps.isEmpty() && standsForPeriods(dataset) && check.refusal().isPresent()) {
            // The other may just have been deleted.
            catalog.sync(timeout);
            Optional<TrixelException> refusal = check.refusal();
            if (refusal.isPresent()) {
                throw refusal.get();
            }
        }
    }

    /** Other bounds only say when a value holds. A file that its attributes date is a composite. */
    private static boolean standsForPeriods(Dataset dataset) {
        Schema schema = dataset.schema();
        boolean areComposites =
                dataset.readerOptions().getOrDefault("found", "").contains("time=attributes")
                        || "attributes".equals(dataset.readerOptions().get("time"));
        return schema.variables().stream().noneMatch(Variable::holdsRunningTotals)
                && (areComposites || schema.variables().stream().anyMatch(schema::isStatistic));
    }

    private Optional<TrixelException> refusal() {
        // Most series have one length, and then no stored step is kept.
        var extremes = new ArrayList<>(List.of(added.getFirst(), added.getFirst()));
        Consumer<Step> widen = step -> {
            extremes.add(step);
            extremes.sort(Comparator.comparingLong(each -> each.bounds().length()));
            extremes.remove(1);
        };
        added.forEach(widen);
        forEachStored(widen);
        long shortest = extremes.getFirst().bounds().length();
        if (!extremes.getLast().isMuchLongerThan(shortest)) {
            return Optional.empty();
        }
        Set<Long> stamps = added.stream().map(Step::time).collect(Collectors.toSet());
        var all = new ArrayList<>(added);
        forEachStored(step -> {
            if (!stamps.contains(step.time())) {
                all.add(step);
            }
        });
        all.sort(Comparator.comparingLong((Step step) -> step.bounds().start())
                .thenComparingLong(step -> -step.bounds().end()));
        for (int index = 0; index < all.size(); index++) {
            Step outer = all.get(index);
            for (Step inner : all.subList(index + 1, all.size())) {
                if (!outer.isMuchLongerThan(shortest) || !outer.bounds().overlaps(inner.bounds())) {
                    break;
                }
                if (outer.bounds().contains(inner.bounds())
                        && outer.isMuchLongerThan(inner.bounds().length())
                        && !areSinceOneStart(outer, inner)
                        && (stamps.contains(outer.time()) || stamps.contains(inner.time()))) {
                    return Optional.of(refusalOf(outer.bounds(), inner.bounds()));
                }
            }
            TrixelException.throwIfInterrupted();
        }
        return Optional.empty();
    }

    /** A forecast's means over 0-6 h and 0-12 h are one series. */
    private static boolean areSinceOneStart(Step one, Step other) {
        return one.bounds().start() == other.bounds().start() && one.isStampedAtEnd() && other.isStampedAtEnd();
    }

    private void forEachStored(Consumer<Step> action) {
        TimeRange span =
                added.stream().map(Step::bounds).reduce(TimeRange::span).orElseThrow();
        long version = catalog.view().version();
        catalog.view().visitBatches(dataset.id(), span, batch -> {
            batch.boundedStepsIn(TimeRange.ALWAYS, version).stream()
                    .filter(step -> step.bounds().overlaps(span))
                    .forEach(action);
            return true;
        });
    }

    private TrixelException refusalOf(TimeRange outer, TimeRange inner) {
        Calendar calendar = dataset.schema().calendar();
        return new TrixelException(
                ErrorCode.SCHEMA_MISMATCH,
                "Dataset '%s' would have a step from %s to %s, and within it another from %s to %s, so that time would"
                        + " count twice. Nothing was ingested. Give each length of period a dataset of its own; or if"
                        + " one supersedes the other, delete that first.",
                dataset.name(),
                calendar.format(outer.start()),
                calendar.format(outer.end()),
                calendar.format(inner.start()),
                calendar.format(inner.end()));
    }
}
