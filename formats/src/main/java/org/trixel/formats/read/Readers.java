package org.trixel.formats.read;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.trixel.model.cells.CellSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Opens files for ingest. Every failure is a {@link TrixelException} that names the file and the remedy. */
public final class Readers {
    /** The keys that {@code options} may have. */
    public static final List<String> OPTIONS = List.of("latitude", "longitude", "time", "accumulation");

    private Readers() {}

    /** @param variables exactly those that the schema is to list, in order; empty for all that can be used */
    public static CellSource open(Path file, Map<String, String> options, List<String> variables) {
        throw new TrixelException(ErrorCode.BAD_FILE, "No reader knows the format of %s.", file);
    }

    /** Says how {@link #open} would understand a file if no variables were named. */
    public static Inspection inspect(Path file, Map<String, String> options) {
        throw new TrixelException(ErrorCode.BAD_FILE, "No reader knows the format of %s.", file);
    }
}
