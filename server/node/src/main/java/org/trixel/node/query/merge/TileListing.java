package org.trixel.node.query.merge;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The tiles that a merger must have scanned for one chunk, and how many of them lie in each trixel. There may be
 * millions, so they are scanned in <em>waves</em> of bounded size, one after the other. A listing of more than one wave
 * is not kept in memory. Each wave is listed again when it is needed, and compared with its checksum from the first
 * listing.
 */
final class TileListing {
    static final int TILES_A_WAVE = 16_384;

    /** Here, and in the merge's {@link OpenBands}. Splits can give a chunk a million. */
    private static final int BYTES_A_TRIXEL = 192;

    private static final int MAX_ENTRIES_OF_SMALL = 2048;

    /**
     * Compaction can add or remove tiles in which a job sees no cells. The counts are then wrong, so list them anew.
     */
    static final class ListingChanged extends RuntimeException {}

    private final Multiset<Trixel> trixels = LinkedHashMultiset.create();
    private final List<HashCode> checksums = new ArrayList<>();
    private final Iterable<Tile> tiles;

    TileListing(Iterable<Tile> listed) {
        List<Tile> lastWave = List.of();
        for (Iterator<Tile> rest = listed.iterator(); rest.hasNext(); ) {
            lastWave = nextWave(rest);
            lastWave.forEach(tile -> trixels.add(tile.trixel()));
            MemoryAccount.current()
                    .raiseTo(
                            MemoryUse.TILES,
                            (long) BYTES_A_TRIXEL * trixels.elementSet().size());
            checksums.add(checksumOf(lastWave));
        }
        tiles = checksums.size() <= 1 ? lastWave : listed;
    }

    /** Whether it holds no more than about 200 KB. */
    boolean isSmall() {
        return trixels.elementSet().size() + (checksums.size() == 1 ? count() : 0) <= MAX_ENTRIES_OF_SMALL;
    }

    long count() {
        return trixels.size();
    }

    Multiset<Trixel> trixels() {
        return trixels;
    }

    /**
     * Only {@code next} does any work. It throws {@link ListingChanged} rather than give other tiles than were counted.
     */
    Iterator<List<Tile>> waves() {
        Iterator<Tile> rest = Iterables.limit(tiles, trixels.size()).iterator();
        return Iterators.transform(checksums.iterator(), checksum -> {
            List<Tile> wave = nextWave(rest);
            if (!checksumOf(wave).equals(checksum)) {
                throw new ListingChanged();
            }
            return wave;
        });
    }

    private static List<Tile> nextWave(Iterator<Tile> rest) {
        List<Tile> wave = new ArrayList<>();
        Iterators.addAll(wave, Iterators.limit(rest, TILES_A_WAVE));
        return wave;
    }

    private static HashCode checksumOf(List<Tile> wave) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        wave.forEach(tile -> hasher.putLong(tile.trixel().id())
                .putLong(tile.period().start())
                .putLong(tile.period().end()));
        return hasher.hash();
    }
}
