package org.trixel.formats.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingDraft;
import org.trixel.model.cells.CellSource;

/** Every position, time, bound and value is what netCDF4, h5py, zarr or cfgrib reads, bit for bit. */
class AgreementTest {
    @ParameterizedTest
    @MethodSource("org.trixel.formats.read.Fixtures#generated")
    void generatedFilesAreReadAsPythonReadsThem(Fixtures.Case expected) {
        check(Fixtures.FILES, expected, 1, 2, 1000);
    }

    @ParameterizedTest
    @MethodSource("org.trixel.formats.read.Fixtures#real")
    void realFilesAreReadAsPythonReadsThem(Fixtures.Case expected) {
        assumeTrue(Files.exists(Fixtures.REAL.resolve(expected.file())), "TRIXEL_REAL_FILES lacks the file");
        check(Fixtures.REAL, expected, 100);
    }

    @ParameterizedTest
    @MethodSource("org.trixel.formats.read.Fixtures#generated")
    void theSizeOfTheCacheChangesNoValue(Fixtures.Case expected) {
        for (long cacheBytes : new long[] {0, 500, 2000}) {
            Path file = Fixtures.FILES.resolve(expected.file());
            try (var source = FileSource.open(
                    file,
                    new ReadingDraft(Reading.of(expected.options())),
                    List.of(),
                    Optional.empty(),
                    () -> cacheBytes)) {
                assertThat(Fixtures.digests(source, 2)).isEqualTo(expected.digests());
            }
        }
    }

    @ParameterizedTest
    @MethodSource("org.trixel.formats.read.Fixtures#generated")
    void aCacheThatShrinksWhileItIsReadChangesNoValue(Fixtures.Case expected) {
        var asked = new AtomicLong();
        Path file = Fixtures.FILES.resolve(expected.file());
        var draft = new ReadingDraft(Reading.of(expected.options()));
        try (var source =
                FileSource.open(file, draft, List.of(), Optional.empty(), () -> 100_000 / asked.incrementAndGet())) {
            assertThat(Fixtures.digests(source, 2)).isEqualTo(expected.digests());
        }
    }

    private static void check(Path folder, Fixtures.Case expected, int... bands) {
        Path file = folder.resolve(expected.file());
        assertThat(FileReaders.inspect(file, expected.options()).geometry()).isEqualTo(expected.geometry());
        try (CellSource source = FileReaders.open(file, expected.options(), expected.variables())) {
            for (int bandRows : bands) {
                assertThat(Fixtures.digests(source, bandRows)).isEqualTo(new TreeMap<>(expected.digests()));
            }
        }
    }
}
