package org.trixel.formats.read;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.trixel.formats.export.ExportNote;
import org.trixel.formats.read.cf.CfFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;

/**
 * Builds the {@link Inspection} of an open file for {@link FileReaders#inspect}. It reads positions and times, in order
 * to count dropped cells and to find the first and last time, but it reads no variable's values.
 */
final class FileInspector {
    private final FileSource source;
    private final Schema schema;
    private final Reading reading;
    private final LongSummaryStatistics times = new LongSummaryStatistics();
    private long droppedEachUnit;

    FileInspector(FileSource source, Reading reading) {
        this.reading = reading;
        this.source = source;
        schema = source.schema().withoutRootGroups();
    }

    Inspection inspect() throws IOException {
        if (!(schema.geometry() instanceof RectilinearGrid)) {
            source.cells().forEachBand(this::count);
        }
        for (IngestUnit unit : source.units()) {
            if (unit instanceof IngestUnit.Step step && !schema.isTimeless()) {
                times.accept(step.time());
            }
        }
        CfFile.Sources sources = source.cells().sources();
        int units = source.units().size();
        return new Inspection(
                source.name(),
                source.arrays().format(),
                geometry(),
                source.rows(),
                source.columns(),
                sources.latitude(),
                sources.longitude(),
                sources.time(),
                schema.calendar().cfName(),
                schema.timing() == Schema.Timing.BOUNDED,
                units,
                format(times.getMin()),
                format(times.getMax()),
                units * ((long) source.rows() * source.columns() - droppedEachUnit),
                units * droppedEachUnit + source.cellsLeftOut(),
                IntStream.range(0, schema.variables().size())
                        .mapToObj(index -> used(
                                schema.variables().get(index), sources.types().get(index)))
                        .toList(),
                sources.leftOut().entrySet().stream()
                        .map(left -> new Inspection.LeftOut(left.getKey(), left.getValue()))
                        .toList(),
                reading.with(ReadingKey.FOUND, "").toMap());
    }

    private void count(CellPositions band) {
        for (int cell = 0; cell < band.latitudes().length; cell++) {
            if (band.latitudes()[cell] == CellPositions.DROPPED) {
                droppedEachUnit++;
            } else if (band.times().length > 0) {
                times.accept(band.times()[cell]);
            }
        }
    }

    private String geometry() {
        return switch (schema.geometry()) {
            case RectilinearGrid _ -> "rectilinear";
            case Geometry.CurvilinearGrid _ -> "curvilinear";
            case Geometry.Swath _ -> "swath";
        };
    }

    private String format(long time) {
        return times.getCount() == 0 ? "" : schema.calendar().format(time);
    }

    private static Inspection.Used used(Variable variable, String type) {
        List<String> dimensions = variable.dimensions().stream()
                .map(dimension ->
                        "%s (%d)".formatted(dimension.name(), dimension.values().size()))
                .toList();
        return new Inspection.Used(
                variable.name(),
                variable.units(),
                type,
                dimensions,
                variable.scalars().stream().map(Object::toString).toList(),
                ExportNote.Series.of(variable, variable.name()));
    }
}
