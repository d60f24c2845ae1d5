package org.trixel.formats.read.cf;

import java.util.List;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.formats.read.reading.ReadingKey;

/** Keeps a file that release 0.2 misread out of that release's datasets, whose cells may have been misread so. */
final class FormerReadings {
    private static final String WAIVER = "former-reading";

    private FormerReadings() {}

    static void check(List<FileArray> variables, ReadingDraft draft) {
        Reading reading = draft.settled();
        if (reading.found(Reading.RULES).isPresent()
                || reading.items(ReadingKey.IGNORE).contains(WAIVER)) {
            return;
        }
        variables.stream()
                .filter(variable -> variable.attributes().has(ArrayAttributes.MISREAD))
                .findFirst()
                .ifPresent(variable -> draft.ask(
                        ("the dataset is from an earlier release, which misread %s in such files: it %s. Create the"
                                        + " dataset again; or if it holds no cells that were read so, give `--ignore %s`")
                                .formatted(
                                        variable.name(), variable.attributes().text(ArrayAttributes.MISREAD), WAIVER)));
    }
}
