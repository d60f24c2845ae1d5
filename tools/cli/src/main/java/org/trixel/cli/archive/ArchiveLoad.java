package org.trixel.cli.archive;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.trixel.cli.archive.FileListing.Listed;
import org.trixel.cli.terminal.HumanFormat;
import org.trixel.cli.terminal.TimeLeft;
import org.trixel.client.DatasetLayout;
import org.trixel.client.IngestReport;
import org.trixel.client.Namesakes;
import org.trixel.client.TrixelClient;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.SnapshotName;

/**
 * Loads many files into a dataset. It first reads all their headers, so that no cell is sent in vain for a fault that a
 * header shows. Then it ingests them as one version, or a group at a time. Each instance serves one load.
 */
public final class ArchiveLoad {
    /** A reader may hold a large grid's positions, or a few chunks. */
    private static final long READER_BYTES = 128 << 20;

    /** More than the cores, since opening a file also waits for its disk. */
    static final int READERS = Math.clamp(
            Runtime.getRuntime().maxMemory() / READER_BYTES,
            1,
            2 * Runtime.getRuntime().availableProcessors());

    /** The first group is small, so that a load shows early that it works, and how fast. */
    private static final long FIRST_GROUP_WORK = 1L << 27;

    private static final int MAX_GROWTH = 16;
    private static final int REFUSALS_SHOWN = 10;

    /** What to do if several files have one step or granule. */
    public enum Repeats {
        REFUSE,
        KEEP_LAST
    }

    private final TrixelClient client;
    private final DatasetLayout layout;
    private final Dataset dataset;
    private final ArchiveReader reader;
    private final Namesakes namesakes;
    private final Consumer<String> progress;
    private final ArchiveSurvey survey;
    private final TimeLeft timeLeft = new TimeLeft(Ticker.systemTicker());
    private IngestReport total;
    private int filesInAll;
    private long workInAll;
    private long workDone;

    /** @param progress is told in words how far the load has come */
    public ArchiveLoad(
            TrixelClient client,
            String name,
            ArchiveReader reader,
            Namesakes namesakes,
            Repeats repeats,
            Consumer<String> progress) {
        this.client = client;
        this.reader = reader;
        this.namesakes = namesakes;
        this.progress = progress;
        layout = client.layout(name);
        dataset = layout.dataset();
        reader.checkSeries(dataset);
        Map<SnapshotName, Boolean> asked = new ConcurrentHashMap<>();
        survey = new ArchiveSurvey(
                reader, dataset, repeats, namesakes, each -> asked.computeIfAbsent(each, this::isInHistory));
        total = new IngestReport(layout.version(), 0, 0, 0, 0);
    }

    private boolean isInHistory(SnapshotName snapshot) {
        try {
            return client.snapshotId(dataset.name(), snapshot.version()).equals(Optional.of(snapshot.toString()));
        } catch (TrixelException e) {
            if (e.code() == ErrorCode.UNKNOWN_SNAPSHOT) {
                return false;
            }
            throw e;
        }
    }

    /** As one version, or not at all. */
    public ArchiveReport atOnce(List<Listed> files) {
        ArchiveSurvey.Verdicts verdicts = survey(files, Optional.empty());
        if (!verdicts.refused().isEmpty()) {
            throw refusalOfAll(verdicts.refused().values(), files.size());
        }
        expect(verdicts.toIngest());
        ingest(verdicts.toIngest());
        return report(verdicts);
    }

    /**
     * Skips the files that are stored and unchanged, and carries on past those that are refused.
     *
     * @param interval about how long each group should take, which is the work that an interruption loses
     */
    public ArchiveReport incrementally(List<Listed> files, IngestedFiles record, Duration interval) {
        ArchiveSurvey.Verdicts verdicts =
                survey(files, Optional.of(record.holdings(client.unitOrigins(dataset.name()))));
        try {
            for (; !verdicts.toIngest().isEmpty(); verdicts = survey.verdicts()) {
                ingestInGroups(verdicts.toIngest(), record, interval);
            }
        } catch (TrixelException e) {
            int stored = survey.sent().size() + verdicts.skipped().size();
            throw new TrixelException(
                            e.code(),
                            "%s\nOf %s, %s stored so far. Run the same command again to go on.",
                            e.getMessage(),
                            HumanFormat.count(files.size(), "file"),
                            HumanFormat.count(stored) + (stored == 1 ? " is" : " are"))
                    .causedBy(e);
        }
        return report(verdicts);
    }

    private void ingestInGroups(List<InspectedFile> files, IngestedFiles record, Duration interval) {
        expect(files);
        CommitGroups groups = new CommitGroups(files, layout.bucketMillis());
        long work = Math.min(FIRST_GROUP_WORK, FIRST_GROUP_WORK / 10_000 * interval.toMillis());
        while (groups.hasNext()) {
            List<InspectedFile> group = groups.next(work);
            Stopwatch taken = Stopwatch.createStarted();
            ingestWhatFits(group, record);
            double growth =
                    (double) interval.toNanos() / Math.max(1, taken.elapsed().toNanos());
            work = (long) ((double) workOf(group) * Math.min(MAX_GROWTH, growth));
        }
    }

    private void expect(List<InspectedFile> files) {
        filesInAll += files.size();
        workInAll += workOf(files);
    }

    private ArchiveReport report(ArchiveSurvey.Verdicts verdicts) {
        return reader.report(total, survey.sent(), verdicts.strays()).with(verdicts);
    }

    /** Whether other files might fare better. */
    static boolean isAboutFiles(TrixelException failure) {
        return switch (failure.code()) {
            case BAD_FILE, SCHEMA_MISMATCH, LIMIT_EXCEEDED, BAD_ARGUMENT -> true;
            default -> false;
        };
    }

    private ArchiveSurvey.Verdicts survey(List<Listed> files, Optional<Map<String, IngestedFiles.Holding>> recorded) {
        var pace = new TimeLeft(Ticker.systemTicker());
        String activity = "Checking " + HumanFormat.count(files.size(), "file") + ": ";
        survey.run(files, recorded, done -> progress.accept(activity + pace.at((double) done / files.size())));
        ArchiveSurvey.Verdicts verdicts = survey.verdicts();
        if (verdicts.strays().size() == files.size()) {
            throw new TrixelException(
                    ErrorCode.BAD_FILE,
                    "No file is NetCDF, HDF5, Zarr or GRIB2. The first of %s is %s.",
                    HumanFormat.count(files.size()),
                    files.getFirst().path());
        }
        return verdicts;
    }

    /**
     * A damaged file often has company, and reading is far cheaper than ingesting, so one failure has the whole group
     * read through. What only a node refuses is found by halving.
     */
    private void ingestWhatFits(List<InspectedFile> group, IngestedFiles record) {
        Deque<List<InspectedFile>> tries = new ArrayDeque<>(List.of(group));
        for (boolean isVerified = false; !tries.isEmpty(); isVerified = true) {
            List<InspectedFile> files = tries.pop();
            try {
                ingest(files);
            } catch (TrixelException e) {
                if (!isAboutFiles(e)) {
                    throw e;
                }
                List<InspectedFile> sound = isVerified || files.size() == 1 ? files : withoutDamaged(files);
                if (files.size() == 1) {
                    survey.noteRefused(files.getFirst().path(), e);
                    workInAll -= workOf(files);
                } else if (sound.size() == files.size()) {
                    Lists.partition(files, Math.ceilDiv(files.size(), 2))
                            .reversed()
                            .forEach(tries::push);
                } else if (!sound.isEmpty()) {
                    tries.push(sound);
                }
                continue;
            }
            remember(files, record);
        }
    }

    private List<InspectedFile> withoutDamaged(List<InspectedFile> files) {
        progress.accept("Looking for damage in " + HumanFormat.count(files.size(), "file"));
        List<InspectedFile> sound = survey.withoutDamaged(files);
        workInAll -= workOf(files) - workOf(sound);
        return sound;
    }

    private void ingest(List<InspectedFile> files) {
        long work = workOf(files);
        String activity = "Ingesting %s into %s: ".formatted(HumanFormat.count(filesInAll, "file"), dataset.name());
        String saved = survey.sent().isEmpty()
                ? ""
                : "; " + HumanFormat.count(survey.sent().size()) + " saved";
        IngestReport ingested = client.ingest(
                dataset.name(),
                files.stream().map(this::opener).toList(),
                namesakes,
                fraction -> progress.accept(activity + timeLeft.at((workDone + fraction * work) / workInAll) + saved));
        workDone += work;
        files.forEach(survey::noteSent);
        total = new IngestReport(
                ingested.version(),
                total.cells() + ingested.cells(),
                total.dropped() + ingested.dropped(),
                total.replaced() + ingested.replaced(),
                total.storedBytes() + ingested.storedBytes());
    }

    /** The headers were read by one dataset's reading, and must not go into another of its name. */
    private Function<Dataset, CellSource> opener(InspectedFile file) {
        return target -> {
            if (!target.id().equals(dataset.id())) {
                throw new TrixelException(
                        ErrorCode.UNKNOWN_DATASET, "Dataset '%s' was dropped during the ingest.", dataset.name());
            }
            return file.lazily(() -> reader.open(file.path(), dataset));
        };
    }

    private void remember(List<InspectedFile> files, IngestedFiles record) {
        client.snapshotId(dataset.name(), total.version())
                .ifPresent(id -> record.append(files.stream()
                        .flatMap(file -> file
                                .fingerprint()
                                .map(known -> new IngestedFiles.Entry(known, id, file.keys(), file.keysLeftToOthers()))
                                .stream())
                        .toList()));
    }

    private static TrixelException refusalOfAll(Collection<TrixelException> reasons, int files) {
        TrixelException first = reasons.iterator().next();
        return new TrixelException(
                first.code(),
                "%s%s\nNothing was ingested, because of %s of %s. With --incremental, the others are stored, and all that are refused are listed.",
                reasons.stream()
                        .limit(REFUSALS_SHOWN)
                        .map(TrixelException::getMessage)
                        .collect(Collectors.joining("\n")),
                reasons.size() > REFUSALS_SHOWN ? "\n..." : "",
                HumanFormat.count(reasons.size()),
                HumanFormat.count(files, "file"));
    }

    private static long workOf(List<InspectedFile> files) {
        return files.stream().mapToLong(InspectedFile::work).sum();
    }
}
