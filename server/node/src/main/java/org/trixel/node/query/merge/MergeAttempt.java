package org.trixel.node.query.merge;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.trixel.compute.task.TooManyGroups;
import org.trixel.job.Job;
import org.trixel.model.error.TrixelException;
import org.trixel.model.tile.Tile;
import org.trixel.node.scheduler.WatchedWork;
import org.trixel.node.scheduler.memory.Preemption;
import org.trixel.protocol.rpc.LocalHealth;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * One attempt at a chunk, from getting its memory to giving it back. It watches the {@link MergePasses} at their work,
 * stops them when the {@link MergeTurn} is over, and says as a {@link MergeOutcome} how they ended.
 */
final class MergeAttempt implements MergeProgress.Wait {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

    private final MergePasses passes;
    private final MergeProgress progress;
    private final MergeOrder order;
    private final MergeTurn turn;
    private final Preemption preemption;
    private final LocalHealth health;
    private final Stopwatch held = new Stopwatch();

    MergeAttempt(
            MergePasses passes,
            MergeProgress progress,
            MergeOrder order,
            MergeTurn turn,
            Preemption preemption,
            LocalHealth health) {
        this.passes = passes;
        this.progress = progress;
        this.order = order;
        this.turn = turn;
        this.preemption = preemption;
        this.health = health;
    }

    MergeOutcome run(Supplier<TileListing> tiles) {
        progress.waitsFor(this);
        progress.advanced();
        try (WatchedWork<MergeOutcome> work = new WatchedWork<>(() -> merge(tiles))) {
            while (true) {
                Optional<MergeOutcome> outcome = work.await(CHECK_INTERVAL).or(this::stopIfDue);
                if (outcome.isPresent()) {
                    return outcome.get();
                }
                preemption.reassureWaiters();
            }
        }
    }

    private MergeOutcome merge(Supplier<TileListing> tiles) {
        try {
            return passes.run(tiles.get());
        } catch (TooManyGroups _) {
            return new MergeOutcome.TooLarge();
        } catch (TileListing.ListingChanged _) {
            return new MergeOutcome.Outdated();
        } catch (MergePasses.TilesUnanswered e) {
            return lack(
                    e.tiles(), UnavailableTiles.lacking(e.tiles(), order.plan().job()));
        }
    }

    private Optional<MergeOutcome> stopIfDue() {
        // A starved node hears everyone late, and work done twice would only starve it more.
        long stretch = Math.round(health.factor());
        Duration worked = worked().dividedBy(stretch);
        Duration waited = progress.scansIdle();
        boolean lacksTiles = lacksTiles();
        // The other half of the timeout is for finding out whether the tiles are back.
        boolean isStuck = (lacksTiles && waited.compareTo(order.timeout().dividedBy(2)) >= 0)
                || (lacksTiles && turn.isOverForLack(worked, waited.dividedBy(stretch)))
                || (preemption.isInTheWay()
                        && turn.isOverForIdling(worked, progress.idle().dividedBy(stretch)));
        boolean isTooLong = preemption.isWanted()
                && turn.isOver(worked, passes.stalled().dividedBy(stretch), passes.fraction(), lacksTiles);
        if (!isStuck && !isTooLong) {
            return Optional.empty();
        }
        List<Tile> tiles = Stream.concat(
                        passes.lacking().stream().sorted(),
                        passes.unanswered().stream().sorted())
                .distinct()
                .toList();
        return awaited()
                .filter(_ -> (isStuck || lacksTiles) && !tiles.isEmpty())
                .map(cause -> lack(tiles, cause))
                .or(() -> Optional.of(preempted()));
    }

    private MergeOutcome lack(List<Tile> tiles, UnavailableTiles cause) {
        return new MergeOutcome.LacksTiles(
                tiles.stream().limit(MergeOutcome.LacksTiles.MAX_TILES).toList(),
                passes.fraction(),
                progress.scansIdle(),
                cause,
                turn.next(worked(), /* lackedTiles= */ true).morePatient());
    }

    /** A client that is slow gets more time for each block, and one that takes none does not. */
    private MergeOutcome preempted() {
        MergeTurn next = turn.next(worked(), /* lackedTiles= */ false);
        return new MergeOutcome.Preempted(passes.hasSentABlock() ? next.morePatient() : next);
    }

    /** From the attempt's start to its latest partial or block. */
    private Duration worked() {
        return held.elapsed().minus(passes.stalled());
    }

    private Optional<UnavailableTiles> awaited() {
        Job job = order.plan().job();
        List<Tile> lacking = passes.lacking();
        return lacking.isEmpty()
                ? Optional.of(passes.unanswered())
                        .filter(tiles -> !tiles.isEmpty())
                        .map(tiles -> UnavailableTiles.unanswered(tiles, job))
                : Optional.of(UnavailableTiles.lacking(lacking, job));
    }

    @Override
    public Optional<TrixelException> obstacle() {
        return awaited().map(tiles -> tiles.errorAfter(order.timeout()));
    }

    @Override
    public boolean lacksTiles() {
        return !passes.lacking().isEmpty();
    }
}
