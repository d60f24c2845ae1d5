package org.trixel.formats.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;
import org.trixel.model.cells.CellSource;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.testing.RandomSearch;

/**
 * Whatever the bytes, a file is read or refused. The suite replays the seeds and some random damage to them; with
 * {@code JAZZER_FUZZ=1} set, running one of the two fuzz tests searches for new inputs.
 */
class ReadersFuzzTest {
    private static final int BAND_CELLS = 4096;
    private static final List<String> STORE_PARTS = List.of(
            "v2.zarr/plain/.zarray",
            "v2.zarr/packed/.zattrs",
            "v2.zarr/time/.zattrs",
            "v2.zarr/plain/1.0.0",
            "v3.zarr/sharded/zarr.json",
            "v3.zarr/turned/zarr.json",
            "v3.zarr/time/zarr.json",
            "v3.zarr/sharded/c/0/0/0",
            "v3.zarr/packed/c/0/0/0");

    @TempDir
    static Path folder;

    static List<byte[]> files() throws IOException {
        var seeds = new ArrayList<byte[]>();
        for (Fixtures.Case sample : Fixtures.generated()) {
            if (!sample.file().endsWith(".zarr")) {
                seeds.add(Files.readAllBytes(Fixtures.FILES.resolve(sample.file())));
            }
        }
        return seeds;
    }

    static Stream<byte[]> edits() {
        return IntStream.range(0, STORE_PARTS.size()).mapToObj(part -> new byte[] {(byte) part, 0, 40, '7'});
    }

    @BeforeAll
    static void copyStores() throws IOException {
        Fixtures.copy(Fixtures.FILES.resolve("v2.zarr"), folder);
        Fixtures.copy(Fixtures.FILES.resolve("v3.zarr"), folder);
    }

    @MethodSource("files")
    @FuzzTest(maxDuration = "2m")
    void aFileIsReadOrRefused(byte[] input) throws IOException {
        if (input != null) {
            readOrRefuse(Files.write(folder.resolve("file"), input));
        }
    }

    /**
     * The first byte picks a part of a store. Each three after it are a place in that part, and a byte to put there.
     */
    @MethodSource("edits")
    @FuzzTest(maxDuration = "2m")
    void aStoreIsReadOrRefused(byte[] input) throws IOException {
        if (input == null || input.length == 0) {
            return;
        }
        Path part = Path.of(STORE_PARTS.get(Math.floorMod(input[0], STORE_PARTS.size())));
        byte[] original = Files.readAllBytes(Fixtures.FILES.resolve(part));
        byte[] edited = original.clone();
        for (ByteBuffer edits = ByteBuffer.wrap(input).position(1); edits.remaining() >= 3; ) {
            edited[edits.getChar() % edited.length] = edits.get();
        }
        Files.write(folder.resolve(part), edited);
        readOrRefuse(folder.resolve(part.getName(0)));
        Files.write(folder.resolve(part), original);
    }

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void randomDamageIsSurvived() throws IOException {
        var random = RandomSearch.random();
        List<byte[]> files = files();
        for (int trial = 0; trial < RandomSearch.tries(1000); trial++) {
            aFileIsReadOrRefused(damaged(files.get(trial % files.size()), random));
            byte[] edit = new byte[4];
            random.nextBytes(edit);
            aStoreIsReadOrRefused(edit);
        }
    }

    private static byte[] damaged(byte[] seed, Random random) {
        byte[] bytes = seed.clone();
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(256);
        }
        return bytes;
    }

    /** A small file may rightly stand for a vast array of fill values, so only its two ends are read. */
    private static void readOrRefuse(Path file) {
        try (CellSource source = FileReaders.open(file, Map.of("accumulation", "3h"), List.of())) {
            int rows = Math.clamp(BAND_CELLS / source.columns(), 1, source.rows());
            for (int layer = 0; layer < Math.min(20, source.schema().layerCount()); layer++) {
                assertThat(source.read(0, layer, 0, rows).length()).isEqualTo(rows * source.columns());
                source.read(source.units().size() - 1, layer, source.rows() - rows, rows);
            }
            if (!(source.schema().geometry() instanceof RectilinearGrid)) {
                assertThat(source.positions(0, rows).latitudes()).hasSize(rows * source.columns());
            }
        } catch (TrixelException e) {
            assertThat(e.code()).isEqualTo(ErrorCode.BAD_FILE);
        }
    }
}
