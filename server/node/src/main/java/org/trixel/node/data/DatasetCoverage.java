package org.trixel.node.data;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.BiPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.v1.SaveRecord;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.job.group.StampRule;
import org.trixel.job.text.JobFormats;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.CentreBox;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.Cadence;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.protocol.v1.CoverageProto;
import org.trixel.protocol.v1.DatasetDescription;
import org.trixel.protocol.v1.DescribeRequest;
import org.trixel.protocol.v1.UnitOriginsProto;

/**
 * Tells where and when a dataset has cells at a snapshot, for {@code dataset show}, and for clients that fill in a job's
 * omitted limits. The first and last times need only the batches at the two ends. The rest takes a
 * {@link DatasetSurvey} of them all, so one of those runs at a time, and its findings are cached. Thread-safe.
 */
final class DatasetCoverage {
    private static final int MAX_GAPS_LISTED = 100;
    private static final long CACHED_BYTES = 8 << 20;
    private static final int FIXED_BYTES = 1024;
    private static final long PAGE_OF_STEPS_BYTES = 1 << 20;
    private static final int BYTES_PER_SAVE = 96;

    /** For clients that know no pages. It is about as much as a node of an earlier release could give them. */
    private static final long MAX_UNPAGED_STEPS_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private record Key(DatasetId dataset, long snapshot) {}

    /** @param from empty for all of them */
    private record StepsKey(Key of, OptionalLong from) {}

    private final Catalog catalog;
    private final Semaphore surveying = new Semaphore(1, /* fair= */ true);
    private final Cache<Key, DatasetDescription> surveyed = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHED_BYTES)
            .weigher((Key _, DatasetDescription found) -> heapBytes(found.getCoverage()))
            .build();

    private final Cache<StepsKey, CoverageProto> stepPages = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHED_BYTES)
            .weigher((StepsKey _, CoverageProto page) -> heapBytes(page))
            .build();

    /** Finding them reads every save's job, which is too much for each page. */
    private final Cache<Key, List<SaveRecord>> liveSaves = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(CACHED_BYTES)
            .weigher((Key _, List<SaveRecord> saves) -> FIXED_BYTES + BYTES_PER_SAVE * saves.size())
            .build();

    DatasetCoverage(Catalog catalog) {
        this.catalog = catalog;
    }

    private static int heapBytes(CoverageProto coverage) {
        long runs = (long) coverage.getStepsCount() + coverage.getMovedStepsCount() + coverage.getGapsCount();
        return Ints.saturatedCast(FIXED_BYTES + StepPage.HEAP_BYTES_A_RUN * runs);
    }

    /** @param description has the size and times of the newest version, which give way to the snapshot's */
    void addTo(DatasetDescription.Builder description, Dataset dataset, long snapshot, DescribeRequest request) {
        TimeRange newest = description.hasTimes() ? ModelWire.decode(description.getTimes()) : TimeRange.ALWAYS;
        description.clearTimes();
        boolean wantsAll = request.getWantsCoverage() || (request.getWantsSteps() && !request.hasStepsFrom());
        if (wantsAll || !(dataset.schema().isTimeless() || addTimesNear(newest, description, dataset, snapshot))) {
            DatasetDescription found =
                    cached(surveyed, new Key(dataset.id(), snapshot), () -> survey(dataset, snapshot));
            description.setCoverage(found.getCoverage());
            if (found.hasTimes()) {
                description.setTimes(found.getTimes());
            }
            if (!request.getSnapshot().isEmpty()) {
                description
                        .setUnits(found.getUnits())
                        .setCells(found.getCells())
                        .setBytes(found.getBytes());
            }
        }
        if (request.getWantsSteps() && hasSteps(dataset.schema())) {
            OptionalLong from = request.hasStepsFrom() ? OptionalLong.of(request.getStepsFrom()) : OptionalLong.empty();
            StepsKey key = new StepsKey(new Key(dataset.id(), snapshot), from);
            description.mergeCoverage(cached(stepPages, key, () -> steps(dataset, snapshot, from)));
        }
        if (request.getWantsCoverage()
                && !request.getDataset().isEmpty()
                && request.getSavesAfter() < snapshot
                && catalog.saves().of(dataset.id()).isPresent()) {
            addSaves(description, dataset.id(), snapshot, request);
        }
        dataset.metadata().box().map(ModelWire::encode).ifPresent(description.getCoverageBuilder()::setBox);
        if (dataset.schema().geometry() instanceof RectilinearGrid grid) {
            description
                    .getCoverageBuilder()
                    .setBox(ModelWire.encode(CentreBox.of(grid)))
                    .setRowSpacing(spacing(grid.rows(), grid::latitude))
                    .setColumnSpacing(spacing(grid.columns(), grid::longitude));
        }
    }

    private void addSaves(
            DatasetDescription.Builder description, DatasetId dataset, long snapshot, DescribeRequest request) {
        var _ = inTurn(() -> {
            List<SaveRecord> live = liveSaves.get(
                    new Key(dataset, snapshot), _ -> catalog.saves().liveSaves(dataset, snapshot));
            new SaveHistory(catalog).addTo(description, dataset, live, request);
            return description.setPagesSaves(true);
        });
    }

    UnitOriginsProto origins(long from, Dataset dataset, long snapshot, LostBatches losses) {
        return inTurn(() -> UnitOrigins.pageFrom(from, catalog.view(), dataset, snapshot, losses));
    }

    /** For a walk over many batches. */
    private <T> T inTurn(Supplier<T> walk) {
        InterruptibleWaits.acquire(surveying, 1);
        try {
            return walk.get();
        } finally {
            surveying.release();
        }
    }

    /** Returns false unless the snapshot reaches at least as far as the hint does, both ways. */
    private boolean addTimesNear(
            TimeRange hint, DatasetDescription.Builder description, Dataset dataset, long snapshot) {
        DatasetSurvey ends = new DatasetSurvey(catalog.view(), dataset, snapshot)
                .over(new TimeRange(TimeRange.ALWAYS.start(), hint.start() + 1))
                .over(new TimeRange(hint.end() - 1, TimeRange.ALWAYS.end()));
        boolean reaches = ends.first().isPresent() && span(ends).contains(hint);
        if (reaches) {
            addTimes(description, dataset.schema(), ends, snapshot);
        }
        return reaches;
    }

    private <K, V> V cached(Cache<K, V> cache, K key, Supplier<V> walk) {
        V known = cache.getIfPresent(key);
        return known != null ? known : inTurn(() -> cache.get(key, _ -> walk.get()));
    }

    private static boolean hasSteps(Schema schema) {
        return !schema.isTimeless() && !(schema.geometry() instanceof Geometry.Swath);
    }

    private DatasetDescription survey(Dataset dataset, long snapshot) {
        Schema schema = dataset.schema();
        Cadence.Builder intervals = new Cadence.Builder(schema.calendar(), schema.isNoleap());
        Predicate<StoredBatch.Unit> onStep = step -> {
            if (hasSteps(schema)) {
                intervals.add(step.key());
            }
            return true;
        };
        DatasetSurvey all = new DatasetSurvey(catalog.view(), dataset, snapshot, onStep).over(TimeRange.ALWAYS);
        DatasetDescription.Builder found = DatasetDescription.newBuilder()
                .setUnits(all.takeUnitCount())
                .setCells(all.cells())
                .setBytes(all.bytes());
        CoverageProto.Builder coverage = found.getCoverageBuilder();
        all.box().map(ModelWire::encode).ifPresent(coverage::setBox);
        if (found.getUnits() > 0 && !schema.isTimeless()) {
            addTimes(found, schema, all, snapshot);
        }
        intervals.build().ifPresent(cadence -> {
            coverage.setTimeStep(cadence.text()).setGapCount(intervals.gapCount(cadence));
            if (coverage.getGapCount() > 0) {
                listGaps(coverage, (step, next) -> cadence.isGap(intervals.between(step, next)), dataset, snapshot);
            }
        });
        return found.build();
    }

    private CoverageProto steps(Dataset dataset, long snapshot, OptionalLong from) {
        Schema schema = dataset.schema();
        long start = Math.clamp(from.orElse(Long.MIN_VALUE), TimeRange.ALWAYS.start(), TimeRange.ALWAYS.end());
        StepPage page = new StepPage(
                movedVariables(schema, snapshot).isEmpty()
                        ? StampRule.AS_STAMPED
                        : StampRule.ofStatistics(schema, catalog.view().formatOf(snapshot)),
                start,
                from.isPresent() ? PAGE_OF_STEPS_BYTES : MAX_UNPAGED_STEPS_BYTES);
        var _ = new DatasetSurvey(catalog.view(), dataset, snapshot, page::add)
                .over(new TimeRange(start, TimeRange.ALWAYS.end()));
        CoverageProto steps = page.build();
        if (from.isEmpty() && steps.hasNextStepsFrom()) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The steps of dataset '%s' are too many for one reply. Upgrade this client, which then takes them in pages.",
                    dataset.name());
        }
        return steps;
    }

    private static TimeRange span(DatasetSurvey survey) {
        return DatasetSurvey.timesOf(survey.first().orElseThrow())
                .span(DatasetSurvey.timesOf(survey.last().orElseThrow()));
    }

    /** Jobs take some steps as a millisecond before their stamps, depending on which variables they read. */
    private void addTimes(DatasetDescription.Builder description, Schema schema, DatasetSurvey survey, long snapshot) {
        TimeRange stamps = span(survey);
        List<String> moved = movedVariables(schema, snapshot);
        boolean firstMayMove = !moved.isEmpty() && isStampedAtEnd(survey.first().orElseThrow());
        boolean lastMustMove = moved.size() == schema.variables().size()
                && isStampedAtEnd(survey.last().orElseThrow());
        description
                .setTimes(ModelWire.encode(stamps))
                .getCoverageBuilder()
                .addAllMovedVariables(moved)
                .setJobTimes(ModelWire.encode(new TimeRange(
                        firstMayMove
                                ? StampRule.ofStatistics(schema, catalog.view().formatOf(snapshot))
                                        .timesOf(stamps)
                                        .start()
                                : stamps.start(),
                        stamps.end() - (lastMustMove ? 1 : 0))));
    }

    private List<String> movedVariables(Schema schema, long snapshot) {
        if (schema.timing() != Schema.Timing.BOUNDED
                || JobFormats.hasEarlierRules(catalog.view().formatOf(snapshot))) {
            return List.of();
        }
        return schema.variables().stream()
                .filter(schema::isStatistic)
                .map(Variable::name)
                .toList();
    }

    private static boolean isStampedAtEnd(StoredBatch.Unit step) {
        return step.asStep().filter(IngestUnit.Step::isStampedAtEnd).isPresent();
    }

    private void listGaps(
            CoverageProto.Builder coverage, BiPredicate<Long, Long> isGap, Dataset dataset, long snapshot) {
        LongSummaryStatistics passed = new LongSummaryStatistics();
        Predicate<StoredBatch.Unit> onStep = step -> {
            if (passed.getCount() > 0 && isGap.test(passed.getMax(), step.key())) {
                coverage.addGapsBuilder().setAfter(passed.getMax()).setBefore(step.key());
            }
            passed.accept(step.key());
            return coverage.getGapsCount() < Math.min(coverage.getGapCount(), MAX_GAPS_LISTED);
        };
        var _ = new DatasetSurvey(catalog.view(), dataset, snapshot, onStep).over(TimeRange.ALWAYS);
    }

    /** The median of a sample, since an axis may have millions of centres. */
    private static int spacing(int count, IntUnaryOperator centres) {
        int[] steps = IntStream.iterate(1, i -> i < count, i -> i + 1 + count / 1000)
                .map(i -> Microdegrees.eastward(centres.applyAsInt(i - 1), centres.applyAsInt(i)))
                .sorted()
                .toArray();
        return count < 2 ? 0 : steps[(steps.length - 1) / 2];
    }
}
