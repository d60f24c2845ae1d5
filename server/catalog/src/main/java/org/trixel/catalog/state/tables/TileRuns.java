package org.trixel.catalog.state.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.trixel.mesh.Trixel;
import org.trixel.model.tile.Tile;
import org.trixel.model.time.TimeRange;
import org.trixel.protocol.v1.TileSetProto;

/**
 * A run-length encoded set of tiles in one array, searched by bisection. It is compact because the footprints (the sets
 * of tiles) of many thousands of batches are cached. Immutable.
 */
public final class TileRuns {
    /** A run is its period's start and end, its first trixel, and how many follow. */
    private static final int WIDTH = 4;

    private final long[] runs;

    /** The set must be in its natural order. */
    public TileRuns(TileSetProto set) {
        LongStream.Builder all = LongStream.builder();
        for (TileSetProto.Period period : set.getPeriodsList()) {
            for (int run = 0; run < period.getRunsCount(); run += 2) {
                all.add(period.getPeriod().getStart()).add(period.getPeriod().getEnd());
                all.add(period.getRuns(run)).add(period.getRuns(run + 1));
            }
        }
        this.runs = all.build().toArray();
    }

    public boolean contains(Tile tile) {
        long start = tile.period().start();
        long end = tile.period().end();
        long id = tile.trixel().id();
        int low = 0;
        int high = runs.length / WIDTH;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int run = middle * WIDTH;
            int order = start == runs[run] ? Long.compare(end, runs[run + 1]) : Long.compare(start, runs[run]);
            if (order < 0 || (order == 0 && id < runs[run + 2])) {
                high = middle;
            } else if (order > 0 || id >= runs[run + 2] + runs[run + 3]) {
                low = middle + 1;
            } else {
                return true;
            }
        }
        return false;
    }

    public List<Tile> toList() {
        List<Tile> tiles = new ArrayList<>();
        for (int run = 0; run < runs.length; run += WIDTH) {
            TimeRange period = new TimeRange(runs[run], runs[run + 1]);
            for (long offset = 0; offset < runs[run + 3]; offset++) {
                tiles.add(new Tile(new Trixel(runs[run + 2] + offset), period));
            }
        }
        return tiles;
    }

    public int heapBytes() {
        return runs.length * Long.BYTES;
    }
}
