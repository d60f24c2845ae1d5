package org.trixel.formats.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.trixel.formats.read.FileReaders;
import org.trixel.model.cells.CellSink;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.result.SnapshotName;
import org.trixel.model.time.Calendar;

/** Exported files are read back as they were written, with and without records. */
class ExportFolderTest {
    private static final int ROWS = 3;
    private static final int COLUMNS = 4;
    private static final int[] LATITUDES = {-1, 5, 30_050_000};
    private static final int[] LONGITUDES = {0, 7, 20, 40};
    private static final List<Variable> VARIABLES = List.of(
            new Variable("lat", "K", List.of(new Variable.Dimension("plev", List.of(850.0, 500.0), "hPa"))),
            new Variable("a b", "", List.of()));

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"true, 8", "true, 1000000", "false, 8", "false, 1000000"})
    void aGridComesBackAsItWas(boolean hasAxes, long maxFixedBytes) {
        Geometry geometry =
                hasAxes ? new RectilinearGrid(LATITUDES, LONGITUDES) : new Geometry.CurvilinearGrid(ROWS, COLUMNS, "");
        List<IngestUnit> steps = List.of(IngestUnit.Step.at(-1), IngestUnit.Step.at(1_700_000_000_001L));
        var layout = new CellSink.Layout(
                steps, ROWS, COLUMNS, hasAxes ? LATITUDES : new int[0], hasAxes ? LONGITUDES : new int[0]);
        try (CellSource source = FileReaders.open(export(geometry, layout, maxFixedBytes), Map.of(), List.of())) {
            assertThat(source.units()).isEqualTo(steps);
            assertThat(source.schema().variables()).isEqualTo(VARIABLES);
            if (hasAxes) {
                assertThat(source.schema().geometry()).isEqualTo(geometry);
            } else {
                assertThat(source.positions(0, ROWS).latitudes())
                        .isEqualTo(IntStream.range(0, ROWS * COLUMNS).toArray());
            }
            assertValues(source);
        }
    }

    @ParameterizedTest
    @CsvSource({"../../up.nc, 8", "'..', 1000000", "orbit 7.h5, 1000000"})
    void aGranuleKeepsItsNameAndStaysInTheFolder(String name, long maxFixedBytes) {
        List<IngestUnit> granule = List.of(new IngestUnit.Granule(name));
        Path file = export(
                new Geometry.Swath(),
                new CellSink.Layout(granule, ROWS * COLUMNS, 1, new int[0], new int[0]),
                maxFixedBytes);
        assertThat(folder.toFile().listFiles()).containsExactly(file.toFile());
        try (CellSource source = FileReaders.open(file, Map.of(), List.of())) {
            assertThat(source.units()).isEqualTo(granule);
            assertThat(source.positions(0, 3).times()).containsExactly(0, 1000, 2000);
            assertValues(source);
        }
    }

    private Path export(Geometry geometry, CellSink.Layout layout, long maxFixedBytes) {
        var dataset = new Dataset(
                "d", new Schema(geometry, Schema.Timing.INSTANTS, Calendar.STANDARD, VARIABLES), Halo.NONE, Map.of());
        try (var files = new ExportFolder(folder, maxFixedBytes)) {
            try (CellSink.Sheet sheet = files.create(dataset, SnapshotName.bare(1), layout)) {
                for (int cell = 0; cell < ROWS * COLUMNS && !(geometry instanceof RectilinearGrid); cell++) {
                    sheet.place(cell, cell, -cell, 1000L * cell);
                }
                for (int step = 0; step < layout.units().size(); step++) {
                    for (int layer = 0; layer < dataset.schema().layerCount(); layer++) {
                        sheet.write(step, layer, 1, valuesOf(step, layer), 1, ROWS * COLUMNS - 1);
                        sheet.write(step, layer, 0, valuesOf(step, layer), 0, 1);
                    }
                }
            }
            files.finish();
            return files.files().getFirst();
        }
    }

    private static double[] valuesOf(int step, int layer) {
        return new Random(10L * step + layer).doubles(ROWS * COLUMNS).toArray();
    }

    private static void assertValues(CellSource source) {
        for (int step = 0; step < source.units().size(); step++) {
            for (int layer = 0; layer < source.schema().layerCount(); layer++) {
                LayerValues read = source.read(step, layer, 0, source.rows());
                assertThat(IntStream.range(0, read.length())
                                .mapToDouble(read::value)
                                .toArray())
                        .isEqualTo(valuesOf(step, layer));
            }
        }
    }
}
