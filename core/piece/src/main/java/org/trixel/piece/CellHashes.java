package org.trixel.piece;

import java.util.Arrays;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.YieldPoint;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.value.ValueBlock;

/**
 * A multiset hash of cells, which shows that a piece holds the cells of the pieces that it was made from. Each cell at
 * each step has a hash of its place, its unit, its decoded values and whether it is owned. A <em>digest</em> is a sum of
 * those, so it depends neither on the order of the cells nor on their patches and encoding. It guards against faults,
 * and not against forgery.
 *
 * <p>An instance has the hashes of one patch, in up to 512 KiB.
 */
public final class CellHashes {
    /** 2^64 divided by the golden ratio. */
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private final PatchShape shape;

    /** By frame and cell. They leave out the unit and the ownership, which a copy may change. */
    private final long[][] hashes;

    private CellHashes(PieceBytes piece, PatchEntry patch, int frameCount, boolean verifiesValues) {
        shape = patch.shape();
        long[] places = shape instanceof GridShape grid ? placesOf(grid) : placesOfPoints(piece, patch);
        hashes = new long[frameCount][];
        Arrays.setAll(hashes, _ -> places.clone());
        // Vector loops may write beyond the last cell.
        double[] values = new double[places.length + Long.SIZE];
        for (int block = shape.leadingBlocks(); block < patch.blockCount(); block++) {
            ValueBlock frames =
                    new ValueBlock(new BlockBuffer(patch.readBlock(piece, block)), frameCount, shape.cells());
            for (int frame = 0; frame < frameCount; frame++) {
                if (verifiesValues) {
                    frames.verifyValues(frame, patch.bounds(piece, block));
                }
                frames.frames().at(frame).decode(values);
                long[] ofFrame = hashes[frame];
                for (int cell = 0; cell < ofFrame.length; cell++) {
                    ofFrame[cell] = mix(ofFrame[cell], Double.doubleToLongBits(values[cell]));
                }
            }
            YieldPoint.offer();
        }
    }

    /** Of a patch that is to be copied. Fails with {@link ErrorCode#CORRUPT_DATA} if it is corrupt. */
    static CellHashes of(PieceBytes piece, PatchEntry patch, int frameCount) {
        return new CellHashes(piece, patch, frameCount, /* verifiesValues= */ false);
    }

    /** The digest of all a piece's cells. It also checks all that a scrub would, and that each frame is true. */
    public static long digestOf(PieceBytes piece) {
        long[] digest = {0};
        PieceHeader.forEachPatch(piece, (patch, steps) -> {
            if (patch.shape() instanceof PointShape points) {
                points.verifyDigest(patch.readBlock(piece, 0));
            }
            int frameCount = steps.entries().size();
            CellHashes hashes = new CellHashes(piece, patch, frameCount, /* verifiesValues= */ true);
            for (int frame = 0; frame < frameCount; frame++) {
                digest[0] += hashes.digest(
                        patch.isOwned(),
                        patch.shape().cells().words(),
                        frame,
                        steps.entries().get(frame));
            }
        });
        return digest[0];
    }

    /**
     * Reads a new piece back, and returns it if it is well formed and has that digest. Otherwise it fails with
     * {@link ErrorCode#INTERNAL}: {@code CORRUPT_DATA} would put its sources in doubt.
     */
    public static byte[] verified(byte[] piece, long digest) {
        try {
            if (digestOf(PieceBytes.of(piece)) != digest) {
                throw wronglyMade("It has other cells than its sources.");
            }
            return piece;
        } catch (TrixelException e) {
            throw e.code() == ErrorCode.CORRUPT_DATA ? wronglyMade(String.valueOf(e.getMessage())) : e;
        }
    }

    private static TrixelException wronglyMade(String why) {
        return new TrixelException(
                ErrorCode.INTERNAL,
                "A node made a faulty piece out of others, and did not use it. %s Tell the operator.",
                why);
    }

    /**
     * The digest of some cells of one frame, as they are to be in a new piece.
     *
     * @param cells laid out as the bitmaps of a {@link Layer} are
     */
    long digest(boolean isOwned, long[] cells, int frame, PatchSteps.Entry step) {
        long unit = mix(mix(hashOf(step.unit()), step.index()), isOwned ? 1 : 0);
        long[] all = shape.cells().words();
        long sum = 0;
        for (int word = 0, first = 0; word < all.length; first += Long.bitCount(all[word++])) {
            for (long bits = Long.compress(cells[word], all[word]); bits != 0; bits &= bits - 1) {
                sum += mix(unit, hashes[frame][first + Long.numberOfTrailingZeros(bits)]);
            }
        }
        return sum;
    }

    private static long[] placesOf(GridShape grid) {
        long[] places = new long[grid.cellCount()];
        int cell = 0;
        for (int row = 0; row < GridPatch.ROWS; row++) {
            long ofRow = mix(0, grid.firstRow() + row);
            for (long bits = grid.rowMask(row); bits != 0; bits &= bits - 1) {
                places[cell++] = mix(ofRow, grid.firstColumn() + Long.numberOfTrailingZeros(bits));
            }
        }
        return places;
    }

    private static long[] placesOfPoints(PieceBytes piece, PatchEntry patch) {
        PointShape shape = (PointShape) patch.shape();
        PointBuffer points = new PointBuffer(shape.cellCount()).load(piece, patch);
        long[] times = points.times();
        long[] indexes = points.indexesInFile();
        long[] places = new long[shape.cellCount()];
        for (int cell = 0; cell < places.length; cell++) {
            long position = mix(mix(mix(0, indexes[cell]), points.latitudes()[cell]), points.longitudes()[cell]);
            places[cell] = mix(position, shape.hasTimes() ? times[cell] : 0);
        }
        return places;
    }

    private static long hashOf(IngestUnit unit) {
        return switch (unit) {
            case IngestUnit.Granule(String name) -> name.hashCode();
            case IngestUnit.Step step ->
                mix(
                        mix(mix(0, step.time()), step.bounds().start()),
                        step.bounds().end());
        };
    }

    /** For a given value of either argument, no two values of the other give the same result. */
    private static long mix(long hash, long value) {
        long mixed = (hash * ODD + value + 1) * ODD;
        mixed = (mixed ^ mixed >>> 32) * ODD;
        return mixed ^ mixed >>> 32;
    }
}
