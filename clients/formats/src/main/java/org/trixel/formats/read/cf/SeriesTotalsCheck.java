package org.trixel.formats.read.cf;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Looks for running totals in the first steps of an ingest, from file to file, where the dataset's sample was too short
 * for a {@link RunningTotalsCheck}. A forecast often has a file for each step.
 */
public final class SeriesTotalsCheck {
    private static final int MAX_FILES = 8;
    private static final int BAND_CELLS = 1 << 16;

    private final Schema schema;
    private final Map<Variable, Growth> followed = new LinkedHashMap<>();
    private long latest = Long.MIN_VALUE;

    public SeriesTotalsCheck(Schema schema, Reading reading) {
        this.schema = schema;
        for (Variable variable : schema.variables()) {
            if (reading.items(ReadingKey.UNCHECKED_AMOUNTS).contains(Reading.asItem(variable.name()))
                    && reading.choiceFor(ReadingKey.TOTALS, variable.name()).isEmpty()) {
                followed.put(variable, new Growth(/* mayBeCounts= */ true));
            }
        }
    }

    public void run(List<Path> files, Function<Path, CellSource> open) {
        for (int file = 0; file < Math.min(files.size(), MAX_FILES) && needsMore(); file++) {
            try (CellSource source = open.apply(files.get(file))) {
                if (files.size() > 1 || source.units().size() >= Growth.TELLING_STEPS) {
                    follow(source);
                }
            } catch (TrixelException _) {
                // The ingest itself reports a bad file, and may go on without it.
                TrixelException.throwIfInterrupted();
            }
        }
        followed.forEach((variable, growth) -> {
            if (growth.shows(Growth.Evidence.SHIFTING_PATTERN)) {
                throw new TrixelException(
                        ErrorCode.BAD_FILE,
                        "From %2$s on, %1$s grows from step to step in every cell, so it may hold running totals. If each"
                                + " step includes earlier ones, create the dataset again with `--totals %1$s=running`; if"
                                + " each has only its own amount, give `--totals %1$s=per-step`.",
                        Reading.asItem(variable.name()),
                        files.getFirst());
            }
        });
    }

    private boolean needsMore() {
        return followed.values().stream().anyMatch(Growth::needsMore);
    }

    private void follow(CellSource source) {
        if (!source.schema().geometry().equals(schema.geometry())
                || source.schema().layerCount() != schema.layerCount()) {
            return;
        }
        int rows = Math.clamp(BAND_CELLS / source.columns(), 1, source.rows());
        for (int unit = 0; unit < source.units().size() && needsMore(); unit++) {
            if (source.units().get(unit) instanceof IngestUnit.Step step && step.time() > latest) {
                latest = step.time();
                for (var each : followed.entrySet()) {
                    int layer = schema.firstLayer(each.getKey());
                    each.getValue().add(source.read(unit, layer, (source.rows() - rows) / 2, rows));
                }
            }
        }
    }
}
