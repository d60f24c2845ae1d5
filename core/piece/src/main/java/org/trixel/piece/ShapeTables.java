package org.trixel.piece;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.codec.LittleEndian;

/**
 * Parses the shapes of a {@link DirectoryPage}, and interns those of grids. All the pieces that a grid gives one trixel
 * have the same, year after year, and parsing them would be most of the cost of opening a piece. Thread-safe.
 */
final class ShapeTables {
    private static final int BYTES_PER_SHAPE = 400;

    /** Compared by content. */
    private static final class Stored {
        private final byte[] bytes;
        private final int hash;

        Stored(byte[] bytes) {
            this.bytes = bytes;
            this.hash = LittleEndian.checksum(bytes, 0, bytes.length);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Stored stored && Arrays.equals(bytes, stored.bytes);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private static final Cache<Stored, List<PatchShape>> OF_GRIDS = CacheBuilder.newBuilder()
            .softValues()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 96)
            .<Stored, List<PatchShape>>weigher(
                    (stored, shapes) -> stored.bytes.length + BYTES_PER_SHAPE * shapes.size())
            .build();

    private ShapeTables() {}

    static List<PatchShape> read(ByteReader in, boolean hasPoints) {
        if (hasPoints) {
            return parse(in, true);
        }
        Stored stored = new Stored(in.readBytes(in.remaining()));
        List<PatchShape> shapes = OF_GRIDS.getIfPresent(stored);
        if (shapes == null) {
            shapes = parse(new ByteReader(stored.bytes, 0, stored.bytes.length), false);
            OF_GRIDS.put(stored, shapes);
        }
        return shapes;
    }

    private static List<PatchShape> parse(ByteReader in, boolean hasPoints) {
        List<PatchShape> shapes = new ArrayList<>();
        while (in.remaining() > 0) {
            Corruption.check(shapes.size() < DirectoryPage.MAX_PATCHES, "a page has too many shapes");
            shapes.add(hasPoints ? PointShape.read(in) : GridShape.read(in));
        }
        return shapes;
    }
}
