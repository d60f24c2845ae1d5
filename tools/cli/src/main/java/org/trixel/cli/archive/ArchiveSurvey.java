package org.trixel.cli.archive;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.ImmutableLongArray;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.cli.archive.FileListing.Listed;
import org.trixel.client.Namesakes;
import org.trixel.formats.read.FileFingerprint;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.StepSeries;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * The one place that decides what becomes of each file of a load. It gathers facts: what the headers say, what the dataset
 * holds of each file, and what has been sent or refused since. {@link #verdicts} derives all else from those.
 */
final class ArchiveSurvey {
    /**
     * Every file that has not been sent is in exactly one of these.
     *
     * @param skipped the dataset holds all that they give
     * @param superseded later files give all their units
     */
    record Verdicts(
            List<InspectedFile> toIngest,
            List<Path> skipped,
            List<Path> superseded,
            Set<Path> strays,
            Map<Path, TrixelException> refused) {}

    private final ArchiveReader reader;
    private final Dataset dataset;
    private final ArchiveLoad.Repeats repeats;
    private final Namesakes namesakes;
    private final Predicate<SnapshotName> isInHistory;

    private List<Path> order = List.of();
    private Set<Path> strays = Set.of();
    private final Map<Path, String> fingerprints = new ConcurrentHashMap<>();
    private final Map<Path, IngestedFiles.Holding> holdings = new ConcurrentHashMap<>();
    private final Map<Path, InspectedFile> headers = new ConcurrentHashMap<>();
    private final Map<Path, Optional<TimeRange>> granuleTimes = new ConcurrentHashMap<>();
    private final Map<Path, FileDescription> descriptions = new ConcurrentHashMap<>();
    private final Interner<FileDescription> alike = Interners.newStrongInterner();
    private final Map<Path, TrixelException> faults = new ConcurrentHashMap<>();
    private final Set<Path> sent = new HashSet<>();

    /** For each unit that this load has stored, the file that it last came from. */
    private final Map<Long, Path> senders = new HashMap<>();

    ArchiveSurvey(
            ArchiveReader reader,
            Dataset dataset,
            ArchiveLoad.Repeats repeats,
            Namesakes namesakes,
            Predicate<SnapshotName> isInHistory) {
        this.isInHistory = isInHistory;
        this.reader = reader;
        this.dataset = dataset;
        this.repeats = repeats;
        this.namesakes = namesakes;
    }

    /** @param recorded by a file's fingerprint; absent if none is to be skipped */
    void run(List<Listed> files, Optional<Map<String, IngestedFiles.Holding>> recorded, IntConsumer progress) {
        List<Path> paths = files.stream().map(Listed::path).toList();
        order = repeats == ArchiveLoad.Repeats.KEEP_LAST
                ? paths.reversed().stream().distinct().toList().reversed()
                : paths;
        examine(order, progress, path -> {
            recorded.ifPresent(known -> FileFingerprint.of(path, reader.options())
                    .ifPresent(fingerprint -> {
                        fingerprints.put(path, fingerprint);
                        Optional.ofNullable(known.get(fingerprint)).ifPresent(holding -> holdings.put(path, holding));
                    }));
            if (!isHeldWhole(path)) {
                inspect(path);
            }
        });
        strays = Strays.among(files, path -> !faults.containsKey(path));
        faults.keySet().removeAll(strays);
        examineRivals();
    }

    /** A unit that is left to another file is never sent, so no node would see its damage, its times or its description. */
    private void examineRivals() {
        Set<Long> seen = new HashSet<>();
        Set<Long> shared = order.stream()
                .flatMap(path -> keysOf(path).stream().boxed())
                .filter(key -> !seen.add(key))
                .collect(Collectors.toSet());
        List<Path> rivals = order.stream()
                .filter(path -> keysOf(path).stream().anyMatch(shared::contains))
                .toList();
        examine(rivals, _ -> {}, path -> {
            InspectedFile file = inspect(path);
            if (repeats == ArchiveLoad.Repeats.REFUSE) {
                return;
            }
            try (CellSource source = reader.open(path, dataset)) {
                source.description().ifPresent(said -> descriptions.put(path, alike.intern(said)));
            }
            if (isSwath() || !holdings.containsKey(path)) {
                granuleTimes.put(path, reader.verify(file.only(unit -> shared.contains(unit.key())), dataset));
            }
        });
    }

    /** Reads the files through, and returns those that are sound. */
    List<InspectedFile> withoutDamaged(List<InspectedFile> files) {
        Map<Path, InspectedFile> byPath = Maps.uniqueIndex(files, InspectedFile::path);
        examine(
                List.copyOf(byPath.keySet()),
                _ -> {},
                path -> reader.verify(Objects.requireNonNull(byPath.get(path)), dataset));
        return files.stream().filter(file -> !faults.containsKey(file.path())).toList();
    }

    private void examine(List<Path> paths, IntConsumer progress, Consumer<Path> look) {
        AtomicInteger done = new AtomicInteger();
        TaskGroup.inOrder(
                paths,
                ArchiveLoad.READERS,
                path -> {
                    try {
                        look.accept(path);
                    } catch (TrixelException e) {
                        if (!ArchiveLoad.isAboutFiles(e)) {
                            throw e;
                        }
                        noteRefused(path, e);
                    }
                    return path;
                },
                _ -> progress.accept(done.incrementAndGet()));
    }

    private InspectedFile inspect(Path path) {
        InspectedFile file = headers.get(path);
        if (file == null) {
            file = reader.inspect(path, Optional.ofNullable(fingerprints.get(path)), dataset);
            headers.put(path, file);
        }
        return file;
    }

    void noteRefused(Path path, TrixelException cause) {
        // Thousands of stack traces would outweigh the headers.
        var reason = new TrixelException(cause.code(), "%s", cause.getMessage());
        reason.setStackTrace(new StackTraceElement[0]);
        faults.put(path, reason);
    }

    void noteSent(InspectedFile file) {
        sent.add(file.path());
        file.keys().forEach(key -> senders.put(key, file.path()));
    }

    Set<Path> sent() {
        return sent;
    }

    /** A file that has been refused takes no unit from another, so a refusal may leave more to ingest. */
    Verdicts verdicts() {
        List<Path> sound = order.stream()
                .filter(path -> !faults.containsKey(path) && !strays.contains(path))
                .toList();
        List<InspectedFile> inspected = sound.stream()
                .flatMap(path -> Stream.ofNullable(headers.get(path)))
                .toList();
        SharedUnits shared = new SharedUnits(dataset.schema());
        switch (repeats) {
            case REFUSE -> shared.refuseRepeats(inspected);
            case KEEP_LAST -> {
                inspected.forEach(file -> shared.hold(file, heldOf(file.path())));
                shared.keepLast(inspected, this::objection);
            }
        }
        var verdicts =
                new Verdicts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), strays, new TreeMap<>(faults));
        sound.stream().filter(path -> !headers.containsKey(path)).forEach(verdicts.skipped::add);
        for (InspectedFile file : inspected) {
            Path path = file.path();
            TrixelException clash = shared.refused.get(path);
            InspectedFile due = file.only(unit -> shared.gives(file, unit) && !path.equals(senders.get(unit.key())));
            if (repeats == ArchiveLoad.Repeats.REFUSE && isHeldWhole(path)) {
                verdicts.skipped.add(path);
            } else if (clash != null) {
                verdicts.refused.put(path, clash);
            } else if (!due.keys().stream().allMatch(heldOf(path)::contains)) {
                verdicts.toIngest.add(due);
            } else if (!sent.contains(path)) {
                (due.units().isEmpty() ? verdicts.superseded : verdicts.skipped).add(path);
            }
        }
        return verdicts;
    }

    private Optional<String> objection(InspectedFile later, InspectedFile earlier) {
        if (namesakes == Namesakes.REPLACE) {
            return Optional.empty();
        }
        if (later.experiment().contradicts(earlier.experiment())) {
            return Optional.of("they are of the experiments '%s' and '%s'. Give each a dataset of its own"
                    .formatted(later.experiment().name(), earlier.experiment().name()));
        }
        if (timesOf(earlier)
                .filter(times -> !IngestUnit.Granule.mayBeNewEdition(times, timesOf(later)))
                .isPresent()) {
            return Optional.of(
                    "their times do not meet, or hardly. To keep both, rename one, or ingest a link to it under another"
                            + " name. To discard the earlier one, add --replace");
        }
        if (new StepSeries(later.inFile())
                .clashWith(new StepSeries(earlier.inFile()))
                .isPresent()) {
            return Optional.of(
                    "their steps are of two series, by their bounds. Give each a dataset of its own; or to discard the"
                            + " earlier one, add --replace");
        }
        if (timesOf(earlier)
                .map(windowOf(earlier)::during)
                .filter(held -> !windowOf(later).holds(held))
                .isPresent()) {
            return Optional.of(
                    "they were exported with other --time or --region. If they have no cell in common, rename one"
                            + " to keep both. To discard the earlier one, add --replace");
        }
        return Optional.ofNullable(descriptions.get(later.path()))
                .flatMap(said -> Optional.ofNullable(descriptions.get(earlier.path()))
                        .filter(other -> !said.mayReplace(
                                other, dataset.id(), text -> SnapshotName.isFullAnd(text, isInHistory)))
                        .map(said::differencesFrom))
                .map(places ->
                        "they describe themselves otherwise, in %s. Give each series a dataset of its own; or to discard the earlier one, add --replace"
                                .formatted(String.join(", ", places)));
    }

    private CellWindow windowOf(InspectedFile file) {
        return Optional.ofNullable(descriptions.get(file.path()))
                .map(CellWindow::exportedIn)
                .orElse(CellWindow.EVERYTHING);
    }

    private Optional<TimeRange> timesOf(InspectedFile file) {
        return granuleTimes.getOrDefault(file.path(), Optional.empty());
    }

    private boolean isSwath() {
        return dataset.schema().geometry() instanceof Geometry.Swath;
    }

    private ImmutableLongArray keysOf(Path path) {
        return Optional.ofNullable(headers.get(path))
                .map(InspectedFile::keys)
                .or(() -> Optional.ofNullable(holdings.get(path)).map(IngestedFiles.Holding::inFile))
                .orElse(ImmutableLongArray.of());
    }

    private Set<Long> heldOf(Path path) {
        return Optional.ofNullable(holdings.get(path))
                .map(holding -> Sets.filter(holding.held(), key -> path.equals(senders.getOrDefault(key, path))))
                .orElse(Set.of());
    }

    private boolean isHeldWhole(Path path) {
        return holdings.containsKey(path) && keysOf(path).stream().allMatch(heldOf(path)::contains);
    }
}
