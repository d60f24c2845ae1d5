package org.trixel.piece.cut;

import java.util.Locale;
import java.util.stream.IntStream;
import org.trixel.mesh.TrixelCover;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.RectilinearGrid;
import org.trixel.model.dataset.Schema;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tiling;
import org.trixel.model.work.YieldPoint;

/**
 * Estimates the storage amplification of a halo, that is, in how many tiles it stores each cell, and refuses a halo
 * that costs too much. Nodes check it when a dataset is created or its halo is widened.
 *
 * <p>The estimate is for cells spread evenly over the globe and over time. It leaves out the copies that a cell's
 * extent or a step's bounds cause, since no choice of halo avoids those; so the default halo costs at most 3, with the
 * shortest bucket.
 */
public final class HaloCost {
    public static final int MAX_USUAL_COPIES = 8;

    /** Enough for the whole globe with the default tiling. The {@link PieceCutter}'s memory is tested at this. */
    public static final int MAX_COPIES = 256;

    /** One global step makes this many pieces at most, and a single commit must be able to name them all. */
    private static final long MAX_PIECES_OF_A_STEP = 1 << 18;

    /**
     * A row of a grid whose copies take more is cut slowly, a few columns at a time, and may not fit even
     * so. A halo that does not even double a row is not to blame for its size.
     */
    private static final long MAX_ROW_BYTES = 12 << 20;

    /** What {@link BandAllowance} charges for a patch of one row, spread over its cells. */
    private static final int BYTES_PER_VALUE = 10;

    private static final int BYTES_PER_CELL = 32;

    /** More than once round the Earth, and 35,000 years. No arithmetic on a halo overflows within these. */
    private static final Halo MAX_HALO = new Halo(50_000_000_000L, 1L << 50);

    private static final int SAMPLES = 128;
    private static final double GOLDEN_ANGLE_DEGREES = 180 * (3 - Math.sqrt(5));

    private final Schema schema;
    private final Halo halo;
    private final Tiling tiling;
    private final double trixels;
    private final double buckets;

    public HaloCost(Schema schema, Halo halo, Tiling tiling) {
        if (!MAX_HALO.covers(halo)) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "A halo may be at most %s, not %s.", MAX_HALO, halo);
        }
        this.schema = schema;
        this.halo = halo;
        this.tiling = tiling;
        this.trixels = halo.millimetres() == 0
                ? 1
                : IntStream.range(0, SAMPLES)
                        .map(this::trixelsNearSample)
                        .average()
                        .orElseThrow();
        this.buckets = schema.isTimeless() ? 1 : copiesInTime(halo, tiling.bucketMillis());
    }

    /** In how many periods of this length a cell is stored. */
    public static double copiesInTime(Halo halo, long periodMillis) {
        return 1 + 2.0 * halo.millis() / periodMillis;
    }

    /** Refuses a halo that is more likely a slip than meant. */
    public void checkUsual() {
        checkStorable();
        if (copies() > MAX_USUAL_COPIES) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s, and more than %d times needs --force. Check the units, and add --force if you mean it. A job"
                            + " with 'halo: exchange' needs no wider halo.",
                    estimate(),
                    MAX_USUAL_COPIES);
        }
    }

    /** Refuses a halo with which ingests would fail. */
    public void checkStorable() {
        if (copies() > MAX_COPIES) {
            throw unstorable("the limit is " + MAX_COPIES);
        }
        checkPiecesOfAStep();
        if (trixels > 2 && rowBytes() * trixels > MAX_ROW_BYTES) {
            throw unstorable("the copies of one row of this grid would not fit in a node's memory");
        }
    }

    /** The one limit that the cutter checks too, since it would otherwise make pieces without end. */
    void checkPiecesOfAStep() {
        if (Math.ceil(buckets) * (8L << 2 * tiling.level()) > MAX_PIECES_OF_A_STEP) {
            throw unstorable("one step could need more than " + MAX_PIECES_OF_A_STEP + " pieces");
        }
    }

    /** The number of tiles that store a cell, its own included. */
    public double copies() {
        return trixels * buckets;
    }

    /** A grid's step is encoded once for all buckets. A swath's cells are encoded anew for each. */
    double encodedCopies() {
        return schema.geometry() instanceof Geometry.Swath ? copies() : trixels;
    }

    /** The samples lie on a Fibonacci spiral, which covers the sphere evenly. */
    private int trixelsNearSample(int sample) {
        YieldPoint.offer();
        double latitude = Math.toDegrees(StrictMath.asin((2 * sample + 1.0) / SAMPLES - 1));
        double longitude = sample * GOLDEN_ANGLE_DEGREES % 360 - 180;
        return TrixelCover.ofCap((int) (latitude * 1e6), (int) (longitude * 1e6), halo.millimetres(), tiling.level())
                .size();
    }

    /** A swath's rows are not known until it is ingested. */
    private double rowBytes() {
        int columns = switch (schema.geometry()) {
            case RectilinearGrid grid -> grid.columns();
            case Geometry.CurvilinearGrid grid -> grid.columns();
            case Geometry.Swath _ -> 0;
        };
        return columns * ((double) BYTES_PER_VALUE * schema.layerCount() + BYTES_PER_CELL);
    }

    private String estimate() {
        return String.format(Locale.ROOT, "A halo of %s would store each cell about %,.1f times over", halo, copies());
    }

    private TrixelException unstorable(String reason) {
        return new TrixelException(
                ErrorCode.LIMIT_EXCEEDED,
                "%s. It cannot be stored, even with --force: %s. Choose a narrower halo, and give the jobs that reach"
                        + " further 'halo: exchange'.",
                estimate(),
                reason);
    }
}
