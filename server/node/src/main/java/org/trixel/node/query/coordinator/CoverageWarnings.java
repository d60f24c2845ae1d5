package org.trixel.node.query.coordinator;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.trixel.catalog.view.CatalogView;
import org.trixel.job.Job;
import org.trixel.job.group.SpaceGroups;
import org.trixel.job.join.Join;
import org.trixel.job.join.TimeEligibility;
import org.trixel.model.dataset.CentreBox;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.Calendar;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.protocol.ChunkCounts;
import org.trixel.protocol.v1.ChunkDone;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.ResultFrame;

/**
 * Passes on the frames of a fetch, and adds warnings to the one that completes the job: that it scanned no cell, that
 * most cells had no partner, or that a region holds no cell's centre. Each says what the dataset covers. Not thread-safe.
 */
final class CoverageWarnings implements Consumer<ResultFrame> {
    private static final int MAX_REGIONS_NAMED = 10;
    private static final int MAX_NAME_LENGTH = 60;

    private final Job job;
    private final List<String> ofEarlierRules;
    private final CatalogView catalog;
    private final Consumer<ResultFrame> client;
    private final int chunkCount;
    private final Set<Integer> chunksDone;
    private final ChunkDone.Builder counts;
    private final boolean hasAllCounts;

    CoverageWarnings(JobPlan plan, CatalogView catalog, FetchRequest request, Consumer<ResultFrame> client) {
        this.job = plan.job();
        this.ofEarlierRules = EarlierRules.warningsFor(plan);
        this.catalog = catalog;
        this.client = client;
        this.chunkCount = plan.chunks().size();
        this.chunksDone = new HashSet<>(request.getDoneChunksList());
        this.counts = request.getCounts().toBuilder();
        this.hasAllCounts = chunksDone.isEmpty() || request.hasCounts();
    }

    @Override
    public void accept(ResultFrame frame) {
        boolean isNew = frame.hasDone() && chunksDone.add(frame.getDone().getChunk());
        if (isNew) {
            ChunkCounts.add(counts, frame.getDone());
        }
        client.accept(
                isNew && hasAllCounts && chunksDone.size() == chunkCount
                        ? frame.toBuilder()
                                .addAllWarnings(warnings())
                                .addAllWarnings(ofEarlierRules)
                                .build()
                        : frame);
    }

    /** For a call that follows the last chunk, when those came through several. */
    void sendIfAllDone() {
        if (chunkCount > 0 && hasAllCounts && chunksDone.size() == chunkCount) {
            client.accept(ResultFrame.newBuilder().addAllWarnings(warnings()).build());
        }
    }

    private List<String> warnings() {
        long scanned = counts.getCellsScanned();
        if (scanned == 0) {
            return List.of(
                    "The job scanned no cell, since none lies in its time and region. " + coverage(job.driver()));
        }
        List<String> warnings = new ArrayList<>();
        for (Join join : job.joins()) {
            long unmatched = counts.getUnmatchedOrDefault(join.alias(), 0);
            if (unmatched > scanned / 2) {
                warnings.add(String.format(
                        Locale.ROOT,
                        "%,d of %,d cells had no partner in '%s'. %s%s",
                        unmatched,
                        scanned,
                        join.alias(),
                        coverage(join.dataset()),
                        advice(join)));
            }
        }
        if (job.notesOccupiedRegions() && job.spaceGroups() instanceof SpaceGroups.Regions regions) {
            BitSet empty = new BitSet();
            empty.set(0, regions.names().size());
            empty.andNot(ChunkCounts.regionsOf(counts.getOccupiedRegions()));
            if (!empty.isEmpty()) {
                warnings.add(String.format(
                        Locale.ROOT,
                        "No cell's centre lies in %,d of %,d regions: %s. %s",
                        empty.cardinality(),
                        regions.names().size(),
                        name(empty, regions.names()),
                        coverage(job.driver())));
            }
        }
        return warnings;
    }

    private static String advice(Join join) {
        if (!(join.eligibility() instanceof TimeEligibility.Within within) || within.millis() > 0) {
            return "";
        }
        boolean hasBounds = join.dataset().schema().timing() == Schema.Timing.BOUNDED;
        return " Without 'within', a partner must have the very same time"
                + (hasBounds ? "; 'within: bounds' takes the step that holds it." : ".");
    }

    /** The names come from someone's file, and go to a terminal. */
    private static String name(BitSet regions, List<String> names) {
        String named = regions.stream()
                .limit(MAX_REGIONS_NAMED)
                .mapToObj(region -> names.get(region).isEmpty()
                        ? "number " + region
                        : "'" + Ascii.truncate(names.get(region), MAX_NAME_LENGTH, "...") + "'")
                .collect(Collectors.joining(", ", "", regions.cardinality() > MAX_REGIONS_NAMED ? " and others" : ""));
        return CharMatcher.javaIsoControl().replaceFrom(named, ' ');
    }

    private String coverage(Dataset dataset) {
        if (job.stageOf(dataset).isPresent()) {
            return "'%s' is a stage, with its own 'time' and 'region'.".formatted(dataset.name());
        }
        if (catalog.datasetById(dataset.id()).isEmpty()) {
            return "'%s' is not a stored dataset.".formatted(dataset.name());
        }
        if (!catalog.dataset(dataset.name()).map(Dataset::id).equals(Optional.of(dataset.id()))) {
            return "Dataset '%s' has been dropped since.".formatted(dataset.name());
        }
        CatalogView.Summary summary = catalog.summary(dataset.name());
        if (summary.cells() == 0) {
            return "Dataset '%s' is empty.".formatted(dataset.name());
        }
        Calendar calendar = dataset.schema().calendar();
        String times = summary.times()
                .filter(_ -> !dataset.schema().isTimeless())
                .map(range -> "%s to %s".formatted(calendar.format(range.start()), calendar.format(range.end() - 1)))
                .orElse("all times");
        Optional<CentreBox> box = dataset.schema().geometry() instanceof RectilinearGrid grid
                ? Optional.of(CentreBox.of(grid))
                : dataset.metadata().box();
        return "Dataset '%s' covers %s%s."
                .formatted(
                        dataset.name(),
                        times,
                        box.map(CoverageWarnings::describe).orElse(""));
    }

    private static String describe(CentreBox box) {
        return ", with centres at latitudes %s to %s and longitudes %s to %s"
                .formatted(box.south() / 1e6, box.north() / 1e6, box.west() / 1e6, box.east() / 1e6);
    }
}
