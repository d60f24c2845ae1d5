package org.trixel.node.maintenance;

import static com.google.common.base.Preconditions.checkArgument;
import static org.trixel.node.rpc.RequestChecks.checkCount;
import static org.trixel.node.rpc.RequestChecks.checkDuration;
import static org.trixel.node.rpc.RequestChecks.checkName;
import static org.trixel.node.rpc.RequestChecks.checkTimeout;
import static org.trixel.node.rpc.RequestChecks.checkTimes;

import org.trixel.node.rpc.RequestChecks;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.v1.AlterRequest;
import org.trixel.protocol.v1.CompactionRequest;
import org.trixel.protocol.v1.HealingRequest;
import org.trixel.protocol.v1.MapRequest;
import org.trixel.protocol.v1.SplitRequest;
import org.trixel.protocol.v1.SplittingRequest;

/** Validates the form of clients' requests about halos, compaction and the tile map. */
final class MaintenanceRequests {
    private static final int MAX_TILES_TO_SPLIT = 1000;

    private MaintenanceRequests() {}

    static void check(AlterRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkName("dataset", request.getDataset());
        checkArgument(request.getHaloMillimetres() >= 0 && request.getHaloMillis() >= 0, "A halo cannot be negative");
        ModelWire.decode(request.getSeen().getIngestHalo());
    }

    static void check(CompactionRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkDuration("quiet_millis", request.getChange().getQuietMillis());
    }

    static void check(HealingRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkDuration("replace_after_millis", request.getChange().getReplaceAfterMillis());
    }

    static void check(MapRequest request) {
        checkTimes(request.getSelection().getTimes());
    }

    static void check(SplitRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkCount("tiles", request.getTilesCount(), MAX_TILES_TO_SPLIT);
        request.getTilesList().forEach(RequestChecks::checkTile);
    }

    static void check(SplittingRequest request) {
        checkTimeout(request.getTimeoutMillis());
        checkDuration("floor_load_millis", request.getChange().getFloorLoadMillis());
        checkDuration("interval_millis", request.getChange().getIntervalMillis());
    }
}
