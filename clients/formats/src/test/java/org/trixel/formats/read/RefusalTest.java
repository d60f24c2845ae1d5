package org.trixel.formats.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.model.cells.CellSource;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** What cannot be read correctly is refused, with the remedy. */
class RefusalTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '~', textBlock = """
            refused-cdf5.nc          | nccopy
            refused-months.nc        | 'months' has no fixed length
            refused-julian.nc        | from March 1900
            refused-track-time.nc    | has the units 'seconds'
            refused-gap.nc           | time is missing for some step
            refused-past-pole.nc     | beyond a pole
            refused-two-grids.nc     | --variables
            refused-filter.h5        | HDF5 filter 6
            refused-new-type.h5      | libver
            refused-square.h5        | do not tell them apart
            refused-ccsds.grib2      | template 5.42
            refused-edition1.grib    | edition 1 is read with Python's libraries
            two-swaths.h5            | option 'latitude'
            rain.grib2               | 3h, 6h. Choose one of those with the option 'accumulation'
            absent.nc                | no such file
            ../expected.json         | not NetCDF, HDF, Zarr, GRIB or GeoTIFF
            .                        | not a Zarr group
            """)
    void theMessageNamesTheFileAndTheRemedy(String file, String remedy) {
        assertRefused(Fixtures.FILES.resolve(file), Map.of()).hasMessageContainingAll(file, remedy);
    }

    /** Up to three bytes of padding may end a NetCDF-3 file, and GRIB cut between messages is a whole, shorter file. */
    @ParameterizedTest
    @ValueSource(
            strings = {"missing.nc", "scipy.nc", "track.nc", "types.nc", "earliest.h5", "latest.h5", "packings.grib2"})
    void aTruncatedFileIsRefusedAtOnce(String name) throws IOException {
        byte[] whole = Files.readAllBytes(Fixtures.FILES.resolve(name));
        String text = new String(whole, StandardCharsets.ISO_8859_1);
        for (int length = whole.length - 4; length >= 0; length -= 1 + whole.length / 1500) {
            if (!text.startsWith("7777GRIB", length - 4)) {
                Path cut = Files.write(folder.resolve(name), Arrays.copyOf(whole, length));
                assertThatThrownBy(
                                () -> FileReaders.open(cut, Fixtures.OPTIONS, List.of())
                                        .close(),
                                "cut to %d bytes",
                                length)
                        .isInstanceOfSatisfying(
                                TrixelException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_FILE));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"v2.zarr", "v3.zarr"})
    void aStoreWithAnyArrayFileTruncatedIsRefused(String name) throws IOException {
        Path store = Fixtures.copy(Fixtures.FILES.resolve(name), folder);
        List<Path> parts;
        try (Stream<Path> all = Files.walk(store)) {
            parts = all.filter(part -> Files.isRegularFile(part) && !store.equals(part.getParent()))
                    .toList();
        }
        assertThat(parts).hasSizeGreaterThan(10);
        for (Path part : parts) {
            byte[] whole = Files.readAllBytes(part);
            for (int length : new int[] {0, whole.length / 2, whole.length - 1}) {
                Files.write(part, Arrays.copyOf(whole, length));
                assertRefused(store, Map.of());
            }
            Files.write(part, whole);
        }
    }

    @Test
    void aStoreThatLacksAListedArrayIsRefused() throws IOException {
        Path store = Fixtures.copy(Fixtures.FILES.resolve("v2.zarr"), folder);
        Files.delete(store.resolve("packed/.zattrs"));
        assertRefused(store, Map.of()).hasMessageContaining("packed/.zattrs is listed but absent");
    }

    @Test
    void aChunkThatFailsItsChecksumIsRefused() throws IOException {
        byte[] bytes = Files.readAllBytes(Fixtures.FILES.resolve("checksummed.h5"));
        bytes[bytes.length - 10] ^= 1;
        assertRefused(Files.write(folder.resolve("flipped.h5"), bytes), Map.of())
                .hasMessageContaining("checksum");
    }

    @Test
    void variablesMustBePresentAndShareTheirCoordinates() {
        assertThatThrownBy(() -> Fixtures.open("missing.nc", "marks", "snow"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.SCHEMA_MISMATCH)
                .hasMessageContainingAll("no variable 'snow'", "unsigned");
        assertThatThrownBy(() -> Fixtures.open("missing.nc", "marks", "land"))
                .hasMessageContaining("separate datasets");
        assertThatThrownBy(() -> Fixtures.open("missing.nc", "marks", "marks")).hasMessageContaining("named twice");
    }

    @Test
    void optionsMustBeKnownAndNameWhatIsThere() {
        Path file = Fixtures.FILES.resolve("rain.grib2");
        assertThatThrownBy(() -> FileReaders.inspect(file, Map.of("lat", "y")))
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_ARGUMENT)
                .hasMessageContaining("latitude, longitude");
        assertRefused(file, Map.of("accumulation", "1h")).hasMessageContaining("3h, 6h");
        assertRefused(Fixtures.FILES.resolve("track.nc"), Map.of("time", "when"))
                .hasMessageContaining("'when', which is not there");
    }

    @Test
    void aRealFileWithoutPositionsIsRefused() {
        String name = "SAFNWC_MSG3_CT___201304290415_BEL_________.h5";
        assumeTrue(Files.exists(Fixtures.REAL.resolve(name)), "TRIXEL_REAL_FILES lacks the file");
        assertRefused(Fixtures.REAL.resolve(name), Map.of()).hasMessageContaining("has no latitude");
    }

    private static AbstractThrowableAssert<?, ?> assertRefused(Path file, Map<String, String> options) {
        return assertThatThrownBy(() -> {
                    try (CellSource source = FileReaders.open(file, options, List.of())) {
                        Fixtures.digests(source, 1000);
                    }
                })
                .hasFieldOrPropertyWithValue("code", ErrorCode.BAD_FILE);
    }
}
