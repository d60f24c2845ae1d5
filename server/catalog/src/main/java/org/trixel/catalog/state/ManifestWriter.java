package org.trixel.catalog.state;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.trixel.catalog.state.commands.ReceiptCheck;
import org.trixel.catalog.state.limits.EntryBudget;
import org.trixel.catalog.state.limits.MeteredTiles;
import org.trixel.catalog.state.queries.StateView;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.v1.BatchRecord;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.tile.Tile;
import org.trixel.protocol.v1.BatchManifest;
import org.trixel.protocol.v1.IngestManifest;
import org.trixel.protocol.v1.Receipt;

/**
 * Proposes a manifest with its receipts already checked, on the proposer's own replica. The entry then has only the
 * verdict, so that neither its size nor the work of applying it grows with the federation. If a node has started or the
 * tile map has changed in between, the catalog refuses the verdict, and is given the receipts themselves.
 */
public final class ManifestWriter {
    /** Every node keeps timeless tiles. To find a copy, it is enough to know some at each site. */
    private static final int MAX_TIMELESS_COPIES_LISTED_A_SITE = 8;

    private final KeyValueStore store;
    private final StateView view;

    ManifestWriter(KeyValueStore store, StateView view) {
        this.store = store;
        this.view = view;
    }

    /** @param propose writes an entry with the manifest, in either form, and returns its value */
    public long write(IngestManifest manifest, ToLongFunction<IngestManifest> propose) {
        Optional<IngestManifest> checked =
                Feature.CHECKED_RECEIPTS.isIn(view.format()) ? withVerdict(manifest) : Optional.empty();
        try {
            return propose.applyAsLong(checked.orElse(manifest));
        } catch (TrixelException e) {
            if (checked.isEmpty() || e.code() != ErrorCode.STALE_INGEST) {
                throw e;
            }
            return propose.applyAsLong(manifest);
        }
    }

    /** Empty if the receipts do not pass. This replica may be behind, so that is for the catalog to say. */
    private Optional<IngestManifest> withVerdict(IngestManifest manifest) {
        // The index is read first, so that nothing which the check reads is older.
        IngestManifest.Builder checked = manifest.toBuilder().setCopiesCheckedAt(view.index());
        ReceiptCheck check = ReceiptCheck.ahead(store, view);
        try {
            checked.getBatchesBuilderList().forEach(batch -> replaceReceipts(batch, check));
        } catch (TrixelException | IllegalArgumentException _) {
            return Optional.empty();
        }
        return Optional.of(checked.build());
    }

    private void replaceReceipts(BatchManifest.Builder batch, ReceiptCheck check) {
        List<Tile> footprint = new MeteredTiles(new EntryBudget(/* residentBytes= */ 0)).decode(batch.getFootprint());
        List<BatchRecord.HandoffNode> hinted = check.check(footprint, batch.getReceiptsList());
        Set<String> withEveryTile = batch.getReceiptsList().stream()
                .filter(receipt -> receipt.getTiles().equals(batch.getFootprint()))
                .map(Receipt::getNode)
                .collect(Collectors.toSet());
        boolean isTimeless = footprint.stream().allMatch(Tile::isTimeless);
        Multiset<String> listedWhole = HashMultiset.create();
        batch.clearReceipts();
        for (BatchRecord.HandoffNode node : hinted) {
            String site = view.federation().member(node.getNode()).site();
            if (!isTimeless || listedWhole.count(site) < MAX_TIMELESS_COPIES_LISTED_A_SITE) {
                batch.addReceiptsBuilder().setNode(node.getNode()).setTiles(node.getTiles());
                listedWhole.add(site, withEveryTile.contains(node.getNode()) ? 1 : 0);
            }
        }
    }
}
