package org.trixel.piece.verify;

import org.trixel.model.cells.IngestUnit;
import org.trixel.model.dataset.Geometry;
import org.trixel.model.dataset.Halo;
import org.trixel.model.dataset.Schema;
import org.trixel.model.tile.OwnedTimes;
import org.trixel.model.tile.Tile;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.Corruption;
import org.trixel.piece.cut.HaloRule;

/**
 * Checks, for the {@link PieceVerifier}, that a patch's units and times suit its dataset and its tile's period. It also
 * adds them to the {@link BatchContents}.
 */
record TimeCheck(Schema schema, Halo halo, Tiling tiling, BatchContents contents) {
    private static final String NOT_OWNED = "it owns cells outside its tile's period";
    private static final String TOO_FAR = "it has cells further from its tile's period than the halo reaches";

    void checkTile(Tile tile) {
        TimeRange period = tile.period();
        boolean isPeriod = tile.isTimeless()
                ? schema.timing() != Schema.Timing.INSTANTS && !(schema.geometry() instanceof Geometry.Swath)
                : !schema.isTimeless()
                        && TimeRange.ALWAYS.contains(period)
                        && period.equals(tiling.bucketOf(period.start()));
        Corruption.check(isPeriod && tile.trixel().level() == tiling.level(), "its dataset has no such base tile");
    }

    /** Returns whether any of the patch's times may lie in the tile's period. */
    boolean check(Tile tile, Patch patch) {
        // The second copy of a long step is marked as owned, but counts for nothing.
        boolean counts = patch.isOwned() && tile.isTimeless() == schema.isTimeless();
        contents.addCells(counts ? (long) patch.cellCount() * patch.stepCount() : 0);
        boolean meetsPeriod = false;
        for (int index = 0; index < patch.stepCount(); index++) {
            IngestUnit unit = patch.unit(index);
            contents.addUnit(patch.unitIndex(index), unit);
            meetsPeriod |= switch (unit) {
                case IngestUnit.Step step -> checkStep(tile, step, patch.isOwned());
                case IngestUnit.Granule _ -> checkGranule(tile.period(), patch.times(), patch.isOwned());
            };
            contents.addTimes(spanOf(unit, patch));
            if (counts) {
                contents.addOwnedTimes(new OwnedTimes(tile.period(), ownedSpanOf(unit, patch)));
            }
        }
        return meetsPeriod;
    }

    private boolean checkStep(Tile tile, IngestUnit.Step step, boolean isOwned) {
        boolean suitsTiming = switch (schema.timing()) {
            case TIMELESS -> step.equals(IngestUnit.Step.TIMELESS);
            case INSTANTS -> step.bounds().length() == 0;
            case BOUNDED -> true;
        };
        Corruption.check(suitsTiming, "a step has a time or bounds that its dataset cannot have");
        schema.accumulation()
                .ifPresent(length -> Corruption.check(
                        length.admits(step.bounds(), schema.calendar()),
                        "a step is an accumulation of another length than its dataset's"));
        boolean isInPeriod = tile.period().contains(step.time());
        Corruption.check(isInPeriod || !isOwned, NOT_OWNED);
        if (tile.isTimeless()) {
            Corruption.check(
                    schema.isTimeless() || step.isLong(tiling.bucketMillis()),
                    "a timeless tile has a step that is not long");
        } else {
            Corruption.check(new HaloRule(halo).reaches(tile.period(), step, tiling), TOO_FAR);
        }
        return isInPeriod;
    }

    private boolean checkGranule(TimeRange period, TimeRange times, boolean isOwned) {
        Corruption.check(period.contains(times) || !isOwned, NOT_OWNED);
        Corruption.check(period.widenedBy(halo.millis()).contains(times), TOO_FAR);
        return period.overlaps(times);
    }

    private TimeRange spanOf(IngestUnit unit, Patch patch) {
        return unit instanceof IngestUnit.Step step && !schema.isTimeless() ? step.span() : patch.times();
    }

    private TimeRange ownedSpanOf(IngestUnit unit, Patch patch) {
        return unit instanceof IngestUnit.Step step && step.isLong(tiling.bucketMillis())
                ? IngestUnit.Step.at(step.time()).span()
                : spanOf(unit, patch);
    }
}
