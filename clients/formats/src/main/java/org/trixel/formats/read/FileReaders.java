package org.trixel.formats.read;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.cf.SeriesTotalsCheck;
import org.trixel.formats.read.cf.ZarrFills;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.DatasetMetadata;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.StepSample;

/**
 * The entry point for reading scientists' files: opens a file of any known format as a {@link CellSource}, from
 * which an ingest reads cells. Every failure is a {@link TrixelException} that names the file and the remedy.
 *
 * <p>Each format's package presents a file as {@link ArrayFile arrays with attributes}, and only the package {@code cf}
 * interprets them. {@code docs/reference/files.md} gives the rules.
 */
public final class FileReaders {
    private FileReaders() {}

    /**
     * What a new dataset takes from its sample file.
     *
     * @param leftOut the reason for each variable that was passed over, by its path
     */
    public record SampleFile(
            Schema schema, Reading reading, Map<String, String> leftOut, DatasetMetadata metadata, StepSample steps) {}

    /** Completes the reading from a sample file, or refuses the file with every doubt that is left. */
    public static SampleFile sample(Path file, Reading given) {
        var draft = new ReadingDraft(given);
        try (var source = openSample(file, draft)) {
            boolean isNewlyRead = source.cells().variableAttributes().stream()
                    .anyMatch(each ->
                            each.has(ArrayAttributes.MISREAD_UNTIL_04) || each.has(ArrayAttributes.LIBRARY_FILL));
            String version = isNewlyRead ? "3" : source.errors().run(source.cells()::showsCorrections) ? "2" : "1";
            return new SampleFile(
                    source.schema().withoutRootGroups(),
                    draft.settled().with(ReadingKey.READING, version).withFound(Reading.RULES, Reading.PRESENT_RULES),
                    source.cells().sources().leftOut(),
                    source.errors().run(new MetadataReader(source)::read),
                    StepSample.of(source.units()));
        }
    }

    /**
     * Opens a file by its dataset's reading, and by any entries that the user gives for this file alone.
     *
     * @param outOfRange is told the index of a unit, and how many of its values so far lay outside their valid range
     */
    public static CellSource open(Path file, Dataset dataset, Reading given, BiConsumer<Integer, Long> outOfRange) {
        return FileSource.open(
                        file,
                        new ReadingDraft(given.over(ZarrFills.openTo(given, Reading.of(dataset.readerOptions())))),
                        dataset.schema().variables().stream()
                                .map(Variable::name)
                                .toList(),
                        Optional.of(dataset.schema()),
                        FileSource::shareOfCache)
                .reportingTo(outOfRange);
    }

    /**
     * Opens a file by itself, as a sample file is.
     *
     * @param variables exactly those that the schema is to list, in order; empty for all that can be used
     */
    public static CellSource open(Path file, Map<String, String> options, List<String> variables) {
        return FileSource.open(
                file, new ReadingDraft(Reading.of(options)), variables, Optional.empty(), FileSource::shareOfCache);
    }

    /** Refuses the files of one ingest for a doubt that only several of them can show. */
    public static void checkSeries(List<Path> files, Dataset dataset, Reading given) {
        new SeriesTotalsCheck(dataset.schema(), given.over(Reading.of(dataset.readerOptions())))
                .run(files, file -> open(file, dataset, given, (_, _) -> {}));
    }

    /** Whether a folder is one file of data. */
    public static boolean isStore(Path folder) {
        return Stream.of("zarr.json", ".zgroup", ".zarray").anyMatch(name -> Files.exists(folder.resolve(name)));
    }

    /** False only if it can be read, and does not begin as any format of data or any archive does. */
    public static boolean mayHoldData(Path file) {
        if (Files.isDirectory(file) && Files.isReadable(file) && Files.isExecutable(file)) {
            return isStore(file);
        }
        try {
            return !Files.isRegularFile(file) || FormatDetector.isOfKnownFormat(file);
        } catch (IOException | UnreadableFile _) {
            return true;
        }
    }

    /** Says how {@link #sample} would understand a file. */
    public static Inspection inspect(Path file, Map<String, String> options) {
        var draft = new ReadingDraft(Reading.of(options));
        try (var source = openSample(file, draft)) {
            return source.errors().run(new FileInspector(source, draft.settled())::inspect);
        }
    }

    /** The reading as far as a sample file settles it. A file that cannot be opened at all is refused. */
    public static ReadingDraft draft(Path file, Reading given) {
        var draft = new ReadingDraft(given);
        try {
            openSample(file, draft).close();
        } catch (TrixelException e) {
            if (draft.doubts().isEmpty() || e.code() != ErrorCode.BAD_FILE) {
                throw e;
            }
        }
        return draft;
    }

    private static FileSource openSample(Path file, ReadingDraft draft) {
        return FileSource.open(file, draft, List.of(), Optional.empty(), FileSource::shareOfCache);
    }
}
