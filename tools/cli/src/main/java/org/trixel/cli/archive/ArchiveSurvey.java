package org.trixel.cli.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableLongArray;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.trixel.cli.archive.FileListing.Listed;
import org.trixel.formats.read.FileReaders;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.rpc.TaskGroup;

/**
 * Sorts an archive's files, several at a time and by their headers alone, into those to ingest, those that are stored
 * already, strays, and those that are refused.
 */
public final class ArchiveSurvey {
    /** A file with one of these endings was meant to hold data, whatever is in it. */
    private static final Set<String> DATA_ENDINGS = Set.of(
            "nc", "nc3", "nc4", "cdf", "netcdf", "h5", "hdf", "hdf5", "he5", "grb", "grb2", "grib", "grib1", "grib2",
            "zarr", "h4", "hdf4", "he2", "he4", "tif", "tiff");

    final List<InspectedFile> toIngest = new ArrayList<>();
    final Map<Path, ImmutableLongArray> stored = new LinkedHashMap<>();
    final List<Path> strays = new ArrayList<>();
    final Map<Path, TrixelException> refused = new TreeMap<>();

    private final ArchiveReader reader;
    private final Dataset dataset;

    private sealed interface Finding {}

    private record Fits(InspectedFile file) implements Finding {}

    private record Stored(Path path, ImmutableLongArray units) implements Finding {}

    private record Refused(Listed file, TrixelException reason, boolean isOfKnownFormat) implements Finding {}

    ArchiveSurvey(ArchiveReader reader, Dataset dataset) {
        this.reader = reader;
        this.dataset = dataset;
    }

    /** @param stillStored the units of each file that need not be read, by its fingerprint; absent if none is to be skipped */
    void run(List<Listed> files, Optional<Map<String, ImmutableLongArray>> stillStored, IntConsumer progress) {
        List<Refused> unread = new ArrayList<>();
        TaskGroup.inOrder(files, ArchiveLoad.READERS, file -> examine(file, stillStored), finding -> {
            switch (finding) {
                case Fits(var file) -> toIngest.add(file);
                case Stored(var path, var units) -> stored.put(path, units);
                case Refused failure -> unread.add(failure);
            }
            progress.accept(toIngest.size() + stored.size() + unread.size());
        });
        setStraysAside(unread);
    }

    private Finding examine(Listed file, Optional<Map<String, ImmutableLongArray>> stillStored) {
        Optional<String> fingerprint = stillStored.flatMap(_ -> FileFingerprint.of(file.path(), reader.options()));
        Optional<ImmutableLongArray> units =
                fingerprint.map(known -> stillStored.orElseThrow().get(known));
        try {
            return units.isPresent()
                    ? new Stored(file.path(), units.get())
                    : new Fits(reader.inspect(file.path(), fingerprint, dataset));
        } catch (TrixelException e) {
            if (!ArchiveLoad.isAboutFiles(e)) {
                throw e;
            }
            // Thousands of stack traces would outweigh the headers.
            var reason = new TrixelException(e.code(), "%s", e.getMessage());
            reason.setStackTrace(new StackTraceElement[0]);
            return new Refused(file, reason, FileReaders.mayHoldData(file.path()));
        }
    }

    /** A failed download may be empty, or a web page. Its ending tells it from a note or a checksum. */
    private void setStraysAside(List<Refused> unread) {
        Set<String> endings = new HashSet<>(DATA_ENDINGS);
        Stream.concat(toIngest.stream().map(InspectedFile::path), stored.keySet().stream())
                .map(ArchiveSurvey::endingOf)
                .forEach(endings::add);
        for (Refused each : unread) {
            Path path = each.file().path();
            if (each.file().isNamed() || each.isOfKnownFormat() || endings.contains(endingOf(path))) {
                refused.put(path, each.reason());
            } else {
                strays.add(path);
            }
        }
    }

    /** By its ending, or its first bytes. */
    public static boolean isMeantAsData(Path file) {
        return DATA_ENDINGS.contains(endingOf(file)) || FileReaders.mayHoldData(file);
    }

    /** Without digits, which number the files of a series, as in {@code gfs.f006}. */
    private static String endingOf(Path path) {
        String name = String.valueOf(path.getFileName());
        String ending =
                name.contains(".") ? name.substring(name.lastIndexOf('.') + 1).toLowerCase(Locale.ROOT) : name;
        return DATA_ENDINGS.contains(ending) ? ending : ending.replaceAll("\\d", "");
    }

    /**
     * Refuses each file to ingest that shares a unit with another of the archive. Which is right cannot be known, and
     * were each to replace the other, every run would change the dataset.
     */
    void refuseRepeatedUnits() {
        Map<Long, Path> holders = new HashMap<>();
        stored.forEach((path, units) -> units.forEach(unit -> holders.put(unit, path)));
        for (InspectedFile file : toIngest) {
            for (IngestUnit unit : file.units()) {
                Path other = holders.putIfAbsent(unit.key(), file.path());
                if (other != null) {
                    refused.computeIfAbsent(file.path(), path -> repeats(path, other, unit));
                    if (!stored.containsKey(other)) {
                        refused.computeIfAbsent(other, path -> repeats(path, file.path(), unit));
                    }
                }
            }
        }
        toIngest.removeIf(file -> refused.containsKey(file.path()));
    }

    /** Of the files that share a unit, the one that was listed last keeps it. One that keeps none needs no storing. */
    void keepLastOfRepeatedUnits(List<Listed> files) {
        Map<Path, ImmutableLongArray> units = new HashMap<>(stored);
        toIngest.forEach(file -> units.put(file.path(), file.keys()));
        Map<Long, Path> holders = new HashMap<>();
        files.stream()
                .map(Listed::path)
                .filter(units::containsKey)
                .forEach(path -> requireNonNull(units.get(path)).forEach(unit -> holders.put(unit, path)));
        toIngest.replaceAll(file -> file.only(unit -> file.path().equals(holders.get(unit.key()))));
        toIngest.stream().filter(file -> file.units().isEmpty()).forEach(file -> stored.put(file.path(), file.keys()));
        toIngest.removeIf(file -> file.units().isEmpty());
        stored.replaceAll(
                (path, own) -> ImmutableLongArray.copyOf(own.stream().filter(unit -> path.equals(holders.get(unit)))));
    }

    private TrixelException repeats(Path file, Path other, IngestUnit unit) {
        String what = switch (unit) {
            case IngestUnit.Granule(String name) -> "the granule " + name;
            case IngestUnit.Step step ->
                dataset.schema().isTimeless()
                        ? "the dataset's one step"
                        : "the step " + dataset.schema().calendar().format(step.time());
        };
        if (file.equals(other)) {
            return new TrixelException(ErrorCode.BAD_FILE, "%s gives %s twice. Leave one out.", file, what);
        }
        return new TrixelException(
                ErrorCode.BAD_FILE,
                "%s has %s, which %s has too, so it comes twice. Leave one of them out; or to take it from the file that comes last, give --keep-last.",
                file,
                what,
                other);
    }
}
