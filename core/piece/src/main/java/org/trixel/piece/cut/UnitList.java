package org.trixel.piece.cut;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Numbers the units (time steps or granules) of one ingest in the order in which they come, and refuses a unit that
 * comes twice.
 */
public final class UnitList {
    private final Schema schema;
    private final List<IngestUnit> units = new ArrayList<>();
    private final Map<IngestUnit, String> fileOf = new HashMap<>();

    public UnitList(Schema schema) {
        this.schema = schema;
    }

    /** Returns the index of the source's first unit. */
    public int add(CellSource source) {
        int first = units.size();
        for (IngestUnit unit : source.units()) {
            // A step is known by its time alone, whatever its bounds.
            IngestUnit identity = unit instanceof IngestUnit.Step step ? IngestUnit.Step.at(step.time()) : unit;
            String other = fileOf.putIfAbsent(identity, source.name());
            if (other != null) {
                throw new TrixelException(
                        ErrorCode.BAD_FILE,
                        "This ingest has %s twice: in %s and in %s. %s",
                        describe(unit),
                        other,
                        source.name(),
                        remedyFor(unit));
            }
            units.add(unit);
        }
        return first;
    }

    List<IngestUnit> toList() {
        return List.copyOf(units);
    }

    /** Granules of one name, from two folders, are as likely to be different data as two versions of the same. */
    private static String remedyFor(IngestUnit unit) {
        return unit instanceof IngestUnit.Granule
                ? "A granule is known by its file's base name, and replaces any other of that name. To keep both, rename one;"
                        + " otherwise leave one out."
                : "A dataset can hold only one of them. Leave one out, or give each a dataset of its own.";
    }

    private String describe(IngestUnit unit) {
        return switch (unit) {
            case IngestUnit.Granule granule -> "the granule '" + granule.name() + "'";
            case IngestUnit.Step _ when schema.isTimeless() -> "the one unit of a timeless dataset";
            case IngestUnit.Step step -> "the step " + schema.calendar().format(step.time());
        };
    }
}
