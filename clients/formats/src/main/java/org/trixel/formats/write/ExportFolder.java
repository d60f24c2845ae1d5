package org.trixel.formats.write;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.export.ExportNote;
import org.trixel.model.cells.CellSink;
import org.trixel.model.cells.CellWindow;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.SnapshotName;
import ucar.nc2.iosp.Layout;

/**
 * Writes an export as a folder of CF NetCDF files. They appear only once all are whole, and replace nothing but an earlier
 * export of the same dataset, and no part of a granule by another. Closing it before it is finished leaves the folder as it was. Thread-safe.
 */
public final class ExportFolder implements CellSink, AutoCloseable {
    /** Not every reader takes the 4 GiB that NetCDF-3 allows a variable without records. */
    private static final long MAX_FIXED_BYTES = Integer.MAX_VALUE;

    private static final int HEAD_BYTES = 1 << 16;
    private static final Pattern NO_PLAIN_NAME = Pattern.compile("^\\.|[/\\\\\\p{Cntrl}]");

    private final Path folder;
    private final long maxFixedBytes;
    private final StagingFolder staging;
    private final Set<String> names = new ConcurrentSkipListSet<>();
    private volatile String federation = "";

    ExportFolder(Path folder, long maxFixedBytes) {
        this.folder = folder;
        this.maxFixedBytes = maxFixedBytes;
        try {
            Files.createDirectories(folder);
            staging = StagingFolder.beside(folder.resolve(UUID.randomUUID().toString()), ResultFormat.NETCDF);
            Files.createDirectory(staging.output());
        } catch (IOException e) {
            throw new TrixelException(
                            ErrorCode.BAD_ARGUMENT, "'%s' is no folder that can be written to. Choose another.", folder)
                    .causedBy(e);
        }
    }

    /** Makes the folder if there is none. */
    public static ExportFolder create(Path folder) {
        return new ExportFolder(folder, MAX_FIXED_BYTES);
    }

    /** In order of name, and so for a grid in order of time. */
    public List<Path> files() {
        return names.stream().map(folder::resolve).toList();
    }

    /** The files of earlier exports of the dataset that this one does not replace, in order of name. */
    public List<Path> leftFromEarlier(String dataset) {
        List<Path> left = new ArrayList<>();
        try (Stream<Path> all = Files.list(folder)) {
            for (Path file : all.sorted().toList()) {
                if (!names.contains(String.valueOf(file.getFileName()))
                        && Files.isReadable(file)
                        && isExportOf(file, dataset)) {
                    left.add(file);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            throw failure(e);
        }
        return left;
    }

    @Override
    public void comesFrom(String fingerprint) {
        federation = fingerprint;
    }

    @Override
    public Path scratch() {
        return staging.scratch();
    }

    @Override
    public Sheet create(Dataset dataset, SnapshotName snapshot, Layout layout) {
        try {
            String name = nameBesideOtherParts(nameOf(dataset, layout.units().getFirst()), dataset, layout.window());
            names.add(name);
            Path path = Files.createFile(staging.output().resolve(name));
            return ExportFile.create(
                    path, new ExportHeader(federation, dataset, snapshot, layout, name), maxFixedBytes);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public void finish() {
        try {
            staging.publishEach();
        } catch (IOException | UncheckedIOException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() {
        try {
            staging.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /** A granule from memory may have any name, even one that would lead out of the folder. */
    private static String nameOf(Dataset dataset, IngestUnit first) {
        return switch (first) {
            case IngestUnit.Granule(String name)
            when !name.isEmpty() && !NO_PLAIN_NAME.matcher(name).find() -> name;
            case IngestUnit.Granule granule -> "granule-%016x.nc".formatted(granule.key());
            case IngestUnit.Step _ when dataset.schema().isTimeless() -> dataset.name() + ".nc";
            case IngestUnit.Step step ->
                "%s-%s.nc"
                        .formatted(
                                dataset.name(),
                                dataset.schema().calendar().format(step.time()).replace(":", ""));
        };
    }

    /** Another name, if the file that is there has a part of the granule that this window leaves out. */
    private String nameBesideOtherParts(String name, Dataset dataset, CellWindow window) throws IOException {
        Path file = folder.resolve(name);
        checkReplaceable(file, dataset);
        if (!Files.exists(file) || window.holds(CellWindow.parse(ExportNote.extentIn(headOf(file))))) {
            return name;
        }
        String other = "%s-%s.nc"
                .formatted(
                        MoreFiles.getNameWithoutExtension(file),
                        Hashing.farmHashFingerprint64().hashString(name + " " + window.text(), StandardCharsets.UTF_8));
        checkReplaceable(folder.resolve(other), dataset);
        return other;
    }

    private void checkReplaceable(Path file, Dataset dataset) throws IOException {
        if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)
                && !(Files.isRegularFile(file) && ExportNote.beginsIn(headOf(file), federation, dataset.id()))) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' exists and is no export of dataset '%s', or is that of another dataset of this name, so it will not be replaced. Choose another folder.",
                    file,
                    dataset.name());
        }
    }

    private static boolean isExportOf(Path file, String dataset) throws IOException {
        return Files.isRegularFile(file) && headOf(file).contains(ExportNote.openingOf(dataset));
    }

    private static String headOf(Path file) throws IOException {
        return MoreFiles.asByteSource(file)
                .slice(0, HEAD_BYTES)
                .asCharSource(StandardCharsets.ISO_8859_1)
                .read();
    }

    private TrixelException failure(Exception cause) {
        return new TrixelException(ErrorCode.IO_FAILURE, "Cannot write the export in %s: %s.", folder, cause)
                .causedBy(cause);
    }
}
