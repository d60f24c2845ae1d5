package org.trixel.formats.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.formats.read.reading.Reading;
import org.trixel.model.cells.CellPositions;
import org.trixel.model.cells.CellSource;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Dataset;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.dataset.Variable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.time.Calendar;

class FileReadersTest {
    @Test
    void namedVariablesComeInTheOrderAskedFor() {
        try (CellSource source = Fixtures.open("missing.nc", "unsigned", "marks")) {
            assertThat(source.schema().variables()).extracting(Variable::name).containsExactly("unsigned", "marks");
            assertThat(source.schema().timing()).isEqualTo(Schema.Timing.BOUNDED);
        }
    }

    @Test
    void aTimelessVariableOfATimedFileCanBeADatasetOfItsOwn() {
        try (CellSource source =
                FileReaders.open(Fixtures.FILES.resolve("missing.nc"), Map.of("timeless", "true"), List.of("land"))) {
            assertThat(source.schema().isTimeless()).isTrue();
            assertThat(source.units()).containsExactly(IngestUnit.Step.TIMELESS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"scipy.nc", "missing.nc", "gaussian.grib2"})
    void aFileThatIsWrittenAgainWhileItIsReadIsRefused(String name, @TempDir Path folder) throws IOException {
        Path file = Files.copy(Fixtures.FILES.resolve(name), folder.resolve(name));
        Files.setLastModifiedTime(file, FileTime.from(Instant.EPOCH));
        try (CellSource source = FileReaders.open(file, Fixtures.OPTIONS, List.of())) {
            source.read(0, 0, 0, 1);
            Files.write(file, Files.readAllBytes(file));
            assertThatThrownBy(() -> source.read(0, 0, 0, 1)).hasMessageContaining("changed while it was read");
        }
    }

    @ParameterizedTest
    @CsvSource({"timeless.nc, timeless, true", "missing.nc, valid-range, applied", "moving.nc, positions, moving"})
    void aDatasetWithoutAReadingTakesItsNextFileWithoutOptions(String name, String option, String choice) {
        Path file = Fixtures.FILES.resolve(name);
        Schema schema =
                FileReaders.sample(file, Reading.of(Map.of(option, choice))).schema();
        var dataset = new Dataset("old", schema, Halo.DEFAULT, Map.of());
        try (CellSource source = FileReaders.open(file, dataset, Reading.EMPTY, (_, _) -> {})) {
            assertThat(source.schema().withoutRootGroups()).isEqualTo(schema);
        }
    }

    @Test
    void aFileThatIsReplacedByARenameIsReadAsItWas(@TempDir Path folder) throws IOException {
        Path file = Files.copy(Fixtures.FILES.resolve("missing.nc"), folder.resolve("latest.nc"));
        try (CellSource source = FileReaders.open(file, Fixtures.OPTIONS, List.of())) {
            Files.move(Files.writeString(folder.resolve("next.nc"), "other"), file, StandardCopyOption.ATOMIC_MOVE);
            assertThat(source.read(0, 0, 0, 1).length()).isEqualTo(source.columns());
        }
    }

    @Test
    void gridsRunNorthwardAndEastwardFromTheSeam() {
        assertThat(schemaOf("missing.nc").geometry())
                .isEqualTo(new RectilinearGrid(
                        new int[] {-80_000_000, 10_000_000, 40_000_000},
                        new int[] {170_000_000, 175_000_000, -180_000_000, -170_000_000}));
    }

    @Test
    void curvilinearGridsAreToldApartByTheirPositions() {
        assertThat(schemaOf("repeated-column.nc").geometry())
                .isEqualTo(schemaOf("repeated-column.nc").geometry())
                .isNotEqualTo(schemaOf("one-row.nc").geometry());
    }

    @Test
    void furtherDimensionsHaveTheirCoordinatesOrElseTheirIndices() {
        assertThat(schemaOf("forecast.nc").variables().getFirst().dimensions())
                .containsExactly(new Variable.Dimension("level", List.of((double) 0.995f, 0.5)));
        assertThat(schemaOf("h5netcdf.nc").variables().getFirst().dimensions())
                .containsExactly(
                        new Variable.Dimension("band", List.of(0.0, 1.0), "red, blue", List.of("red", "blue"), ""));
        assertThat(schemaOf("packings.grib2")
                        .withoutRootGroups()
                        .variable("temperature_isobaric")
                        .orElseThrow())
                .isEqualTo(new Variable(
                        "temperature_isobaric",
                        "K",
                        List.of(new Variable.Dimension("isobaric", List.of(50_000.0, 85_000.0)))));
    }

    @Test
    void modelCalendarsAreKeptAndNoleapIsNot() {
        assertThat(schemaOf("unwritten.nc").calendar()).isEqualTo(Calendar.DAY_360);
        assertThat(schemaOf("missing.nc").calendar()).isEqualTo(Calendar.STANDARD);
    }

    @Test
    void aTrackIsOneGranuleOfOneColumn() {
        try (CellSource source = Fixtures.open("track.nc")) {
            assertThat(source.units()).containsExactly(new IngestUnit.Granule("track.nc"));
            assertThat(source.columns()).isEqualTo(1);
            assertThat(source.positions(0, 3).latitudes())
                    .containsExactly(1_000_000, 90_000_000, CellPositions.DROPPED);
        }
    }

    @Test
    void inspectionCountsDroppedCells() {
        Inspection track = FileReaders.inspect(Fixtures.FILES.resolve("track.nc"), Map.of());
        assertThat(List.of(track.cells(), track.dropped())).containsExactly(3L, 4L);
        assertThat(track.describe()).contains("NetCDF-3", "swath, 7 x 1", "2015-07-02T14:00:06", "band (3)");
    }

    @Test
    void inspectionSaysWhyVariablesAreLeftOut() {
        assertThat(FileReaders.inspect(Fixtures.FILES.resolve("missing.nc"), Fixtures.OPTIONS)
                        .leftOut())
                .containsExactly(new Inspection.LeftOut(
                        "land", "it lies along lat, lon and no time; it can be a dataset of its own"));
        assertThat(FileReaders.inspect(Fixtures.FILES.resolve("unwritten.nc"), Map.of())
                        .describe())
                .contains("NetCDF-4", "pairs: it does not hold plain numbers");
    }

    @Test
    void nothingIsWrittenBesideAGribFile(@TempDir Path folder) throws IOException {
        Path file = Fixtures.copy(Fixtures.FILES.resolve("packings.grib2"), folder);
        try (CellSource source = FileReaders.open(file, Map.of(), List.of())) {
            Fixtures.digests(source, 1000);
        }
        assertThat(folder.toFile().list()).containsExactly("packings.grib2");
    }

    @Test
    void anInterruptedReadIsCancelledAndDoesNotBlameTheFile() {
        try (CellSource source = Fixtures.open("missing.nc")) {
            Thread.currentThread().interrupt();
            assertThatThrownBy(() -> source.read(0, 0, 0, 1)).hasFieldOrPropertyWithValue("code", ErrorCode.CANCELLED);
        } finally {
            Thread.interrupted();
        }
    }

    private static Schema schemaOf(String file) {
        try (CellSource source = Fixtures.open(file)) {
            return source.schema();
        }
    }
}
