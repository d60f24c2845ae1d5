package org.trixel.formats.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBehindTest {
    private static final int BYTES = 12 << 20;

    @TempDir
    Path folder;

    private record Piece(int position, double[] values) {}

    @Test
    void piecesInAnyOrderChangeJustTheirOwnBytes() throws IOException {
        for (int seed = 0; seed < 12; seed++) {
            Path path = folder.resolve("file");
            check(seed, path, () -> new DirectFile(path, 0), path);
        }
    }

    /** Once its name is gone, the file cannot be opened again, as if its file system had no direct I/O. */
    @Test
    void aFileThatRefusesDirectWritesGetsTheSameBytes() throws IOException {
        Path path = folder.resolve("file");
        Path moved = folder.resolve("moved");
        Opener refusing = () -> {
            DirectFile file = new DirectFile(path, 0);
            Files.move(path, moved);
            return file;
        };
        check(0, path, refusing, moved);
    }

    @Test
    void aFailedWriteFailsTheFile() throws IOException {
        DirectFile broken = new DirectFile(Files.createFile(folder.resolve("file")), Long.MAX_VALUE);
        broken.close();
        try (WriteBehind file = new WriteBehind(broken, 1, BYTES)) {
            file.put(0, new double[1], 0, 1);
            assertThatThrownBy(file::finish).isInstanceOf(IOException.class);
        }
    }

    private interface Opener {
        DirectFile open() throws IOException;
    }

    private static void check(int seed, Path path, Opener opener, Path result) throws IOException {
        Random random = new Random(seed);
        byte[] expected = new byte[BYTES];
        random.nextBytes(expected);
        Files.write(path, expected);
        List<Queue<Piece>> stretches = stretches(random, 3 << 20 >> seed % 4 * 3);
        try (WriteBehind file = new WriteBehind(opener.open(), 1 + seed / 4 * 20, BYTES)) {
            while (!stretches.isEmpty()) {
                int next = random.nextInt(stretches.size());
                Piece piece = stretches.get(next).remove();
                if (stretches.get(next).isEmpty()) {
                    stretches.remove(next);
                }
                int count = piece.values.length - 1;
                file.put(piece.position, piece.values, 1, count);
                ByteBuffer.wrap(expected)
                        .position(piece.position)
                        .asDoubleBuffer()
                        .put(piece.values, 1, count);
            }
            file.finish();
        }
        assertThat(Arrays.mismatch(Files.readAllBytes(result), expected))
                .as("seed %s", seed)
                .isEqualTo(-1);
    }

    /** Consecutive pieces, with gaps of a few bytes between some stretches, as a file of records has. */
    private static List<Queue<Piece>> stretches(Random random, int maxBytes) {
        List<Queue<Piece>> stretches = new ArrayList<>();
        for (int position = 0; position < BYTES - maxBytes; ) {
            position += Integer.BYTES * random.nextInt(3);
            Queue<Piece> pieces = new ArrayDeque<>();
            for (int left = 1 + random.nextInt(maxBytes / Double.BYTES - 2); left > 0; ) {
                int count = 1 + random.nextInt(left);
                pieces.add(new Piece(position, random.doubles(count + 1).toArray()));
                position += count * Double.BYTES;
                left -= count;
            }
            stretches.add(pieces);
        }
        return stretches;
    }
}
