package org.trixel.node.maintenance.split;

import com.google.common.collect.Maps;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.SplitSettings;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.node.rpc.SparedVoters;
import org.trixel.protocol.v1.NodeLoadReport;
import org.trixel.protocol.v1.PeersGrpc;

/** Sends each unevenly loaded site the {@link Loan}s that {@link LoanPlanner} finds for it. Other sites hear nothing. */
final class Lender {
    private static final Logger LOG = LoggerFactory.getLogger(Lender.class);
    private static final int FIRST_FORMAT = 9;

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final Set<String> lendingSites = new HashSet<>();

    Lender(PeerNetwork network, CatalogView catalog) {
        this.network = network;
        this.catalog = catalog;
    }

    void round(LoadSurvey survey, TileMap map, SplitSettings settings) {
        if (catalog.format() < FIRST_FORMAT) {
            return;
        }
        for (String site : map.federation().sites()) {
            Map<Member, NodeLoadReport> reports =
                    Maps.filterKeys(survey.nodes(), node -> node.site().equals(site));
            Map<Tile, List<Loan>> loans =
                    LoanPlanner.plan(reports, map, SparedVoters.at(site, catalog), settings.floorLoad());
            boolean hasChanged = loans.isEmpty() ? lendingSites.remove(site) : lendingSites.add(site);
            if (hasChanged) {
                LOG.info("Site {} {} lending hot tiles.", site, loans.isEmpty() ? "has stopped" : "is");
            }
            if (hasChanged || !loans.isEmpty()) {
                var _ = network.askAll(
                        reports.keySet(),
                        PeersGrpc.getTakeLoansMethod(),
                        LoanBook.encode(loans, settings.interval().plus(ScanLoadTracker.HALF_LIFE)));
            }
        }
    }
}
