package org.trixel.formats.read.cf;

import com.google.common.primitives.Ints;
import java.io.IOException;
import java.util.List;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.dataset.Geometry;

/** Keeps a file that an earlier release misread out of that release's datasets, whose cells may have been misread so. */
final class FormerReadings {
    private static final String WAIVER = "former-reading";

    private FormerReadings() {}

    /** Whether the dataset is from before these {@link Reading#RULES}, and the user has not vouched for its cells. */
    static boolean isBefore(int rules, Reading reading) {
        return reading.rules() < rules && !reading.items(ReadingKey.IGNORE).contains(WAIVER);
    }

    /** For what a file's attributes show. */
    static void check(List<FileArray> variables, ReadingDraft draft) {
        checkUnmarked(2, ArrayAttributes.MISREAD, variables, draft);
        checkUnmarked(4, ArrayAttributes.MISREAD_UNTIL_04, variables, draft);
        if (isBefore(3, draft.settled())) {
            variables.stream()
                    .filter(variable -> DoubtfulMarks.areMissing(variable, draft.settled()))
                    .forEach(variable -> draft.ask(refusal(variable, "took the cells that --marks hides for values")));
        }
    }

    private static void checkUnmarked(int rules, String mark, List<FileArray> variables, ReadingDraft draft) {
        if (isBefore(rules, draft.settled())) {
            variables.stream()
                    .filter(variable -> variable.attributes().has(mark))
                    .findFirst()
                    .ifPresent(variable ->
                            draft.ask(refusal(variable, variable.attributes().text(mark))));
        }
    }

    /** For a variable in which a number was met that an earlier release judged otherwise. */
    static void checkCorrection(FileArray variable, Reading reading) {
        boolean isOfLibrary = variable.attributes().has(ArrayAttributes.LIBRARY_FILL);
        if (isBefore(isOfLibrary ? 4 : 3, reading)) {
            String misreading = isOfLibrary
                    ? "took the cells that were never written for values"
                    : "passed over a mark or a valid range in the other precision, or NetCDF's default fill";
            throw new UnreadableFile("%s", refusal(variable, misreading));
        }
    }

    /** The node would only say that the grid is another. */
    static void checkGrid(Geometry found, Geometry wanted, PositionReader positions) throws IOException {
        if (found instanceof Geometry.CurvilinearGrid own
                && wanted instanceof Geometry.CurvilinearGrid stored
                && own.rows() == stored.rows()
                && own.columns() == stored.columns()
                && !own.equals(stored)) {
            positions.forEachBand(band -> {
                if (Ints.contains(band.latitudes(), CellPositions.DROPPED)) {
                    throw new UnreadableFile(
                            "it has other positions than the dataset's grid. That is from an earlier release, which kept"
                                    + " some pixels that lie off the Earth. If this is the same map, create the dataset again");
                }
            });
        }
    }

    /** @param misreading words that follow "it" */
    private static String refusal(FileArray variable, String misreading) {
        return ("the dataset is from an earlier release, which misread %s in such files: it %s. Create the"
                        + " dataset again; or if it holds no cells that were read so, give `--ignore %s`")
                .formatted(variable.name(), misreading, WAIVER);
    }
}
