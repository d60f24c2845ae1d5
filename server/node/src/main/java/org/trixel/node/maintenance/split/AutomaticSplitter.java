package org.trixel.node.maintenance.split;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.Catalog;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.tile.Tile;
import org.trixel.node.maintenance.controller.MaintenancePlanner;
import org.trixel.node.maintenance.split.HotTiles.HotTile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.NodeLoadReport;

/**
 * Load-based splitting: the maintenance controller's planner that splits tiles which are too large or too busy. Each
 * round takes a {@link LoadSurvey}, finds the {@link HotTiles}, has their holders estimate each possible split
 * ({@link SplitEstimator}), lets {@link SplitPolicy} choose among those, and begins the splits ({@link SplitProposer}).
 *
 * <p>A round begins only when the splits of the one before have been switched over. One that finds nothing to split
 * leaves any uneven work to the {@link Lender}. Rounds stop while the federation is idle.
 */
public final class AutomaticSplitter implements MaintenancePlanner {
    /**
     * The limit on what a round copies, as a share of all stored bytes. Parent and children are both stored until the
     * switch-over.
     */
    private static final double MAX_SHARE_PER_ROUND = 0.25;

    private static final Duration BETWEEN_TRIES = Duration.ofMinutes(15);
    private static final int MAX_CACHED = 10_000;

    private final CatalogView catalog;
    private final SplitProposer proposer;
    private final Lender lender;
    private final Stopwatch sinceRound = new Stopwatch();
    /** The bytes that tiles had when no split shape helped. They are estimated again when they have grown by half. */
    private final Cache<Tile, Long> indivisible =
            CacheBuilder.newBuilder().maximumSize(MAX_CACHED).build();

    /**
     * Tiles whose split was begun lately. If one is hot again, its split was cancelled, and trying again at once would
     * copy in vain, round after round.
     */
    private final Cache<Tile, Boolean> begun = CacheBuilder.newBuilder()
            .maximumSize(MAX_CACHED)
            .expireAfterWrite(BETWEEN_TRIES)
            .build();

    private Activity seen = new Activity(-1, 0, 0);
    private boolean isAtRest;

    /**
     * What tells whether the federation is idle. Every job and every ingest is an entry of the log, but their scans and
     * repairs may go on after it.
     */
    private record Activity(long logIndex, long bytes, double scanSeconds) {}

    public AutomaticSplitter(PeerNetwork network, Catalog catalog) {
        this.catalog = catalog.view();
        this.proposer = new SplitProposer(network, catalog);
        this.lender = new Lender(network, catalog.view());
    }

    @Override
    public void plan() {
        SplitSettings settings = catalog.splitting();
        TileMap map = catalog.tileMap();
        if (!settings.isOn() || !map.pendingSplits().isEmpty()) {
            sinceRound.restart();
        } else if (sinceRound.elapsed().compareTo(settings.interval()) >= 0
                && !(isAtRest && seen.logIndex() == catalog.index())) {
            sinceRound.restart();
            round(map, settings);
        }
    }

    private void round(TileMap map, SplitSettings settings) {
        long logIndex = catalog.index();
        LoadSurvey survey = proposer.survey(map);
        List<HotTile> found = HotTiles.find(survey, settings, map.federation()::weight);
        List<HotTile> hot = affordable(found, map, survey);
        Activity now = new Activity(
                logIndex,
                bytesOf(survey),
                survey.nodes().values().stream()
                        .mapToDouble(NodeLoadReport::getScanSeconds)
                        .sum());
        isAtRest = now.equals(seen) && found.stream().allMatch(this::isIndivisible);
        seen = now;
        List<ChildPlacement.Plan> plans = plans(hot, map);
        proposer.begin(plans, (_, _) -> {});
        plans.forEach(plan -> begun.put(plan.tileLoad().tile(), true));
        if (plans.isEmpty()) {
            lender.round(survey, map, settings);
        }
    }

    private List<HotTile> affordable(List<HotTile> all, TileMap map, LoadSurvey survey) {
        List<HotTile> chosen = new ArrayList<>();
        double room = MAX_SHARE_PER_ROUND * bytesOf(survey);
        for (HotTile hot : all) {
            Tile tile = hot.tileLoad().tile();
            boolean isFree = begun.getIfPresent(tile) == null
                    && map.isLeaf(tile)
                    && !map.moves().containsKey(map.slotOf(tile));
            if (isFree && !isIndivisible(hot)) {
                room -= hot.tileLoad().bytes() * map.holders(tile).size();
                if (chosen.size() == SplitProposer.MAX_AT_ONCE || (room < 0 && !chosen.isEmpty())) {
                    break;
                }
                chosen.add(hot);
            }
        }
        return chosen;
    }

    private boolean isIndivisible(HotTile hot) {
        Long tried = indivisible.getIfPresent(hot.tileLoad().tile());
        return tried != null && hot.tileLoad().bytes() <= 1.5 * tried;
    }

    private List<ChildPlacement.Plan> plans(List<HotTile> tiles, TileMap map) {
        Map<Tile, List<SplitForecast>> forecasts = proposer.estimate(
                tiles.stream().map(hot -> hot.tileLoad().tile()).toList(),
                tile -> SplitShape.possibleFor(tile, map.tilings()),
                map);
        List<ChildPlacement.Plan> plans = new ArrayList<>();
        for (HotTile hot : tiles) {
            Tile tile = hot.tileLoad().tile();
            SplitPolicy.best(forecasts.getOrDefault(tile, List.of()), hot.childBytes())
                    .ifPresentOrElse(forecast -> plans.add(new ChildPlacement.Plan(hot.tileLoad(), forecast)), () -> {
                        if (forecasts.containsKey(tile)) {
                            indivisible.put(tile, hot.tileLoad().bytes());
                        }
                    });
        }
        return plans;
    }

    private static long bytesOf(LoadSurvey survey) {
        return survey.nodes().values().stream()
                .mapToLong(NodeLoadReport::getBytes)
                .sum();
    }
}
