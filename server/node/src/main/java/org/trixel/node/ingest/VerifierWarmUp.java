package org.trixel.node.ingest;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.model.dataset.DatasetId;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.Parcel;

/**
 * JIT warm-up for the {@link ParcelVerifier}. Any node may be a bulk loader's next coordinator, and a cold verifier
 * takes thirty times as long (journal/verifying-loaders.md). So a node that stores a loader's parcels verifies one of
 * each dataset again, in the background. Nothing depends on the outcome. Thread-safe.
 */
final class VerifierWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(VerifierWarmUp.class);

    /** A federation that is sent only smaller parcels would gain less than the warm-up costs. */
    static final int MIN_SAMPLE_BYTES = 256 << 10;

    /**
     * How many datasets are sampled in a node's life. By then the code is compiled, and more grids would only evict
     * each other from the cache.
     */
    static final int MAX_DATASETS = 16;

    private final Consumer<Parcel> warmUp;
    private final Executor background;
    private final Set<DatasetId> sampledDatasets = new HashSet<>();
    private boolean isBusy;

    VerifierWarmUp(Consumer<Parcel> warmUp, Executor background) {
        this.warmUp = warmUp;
        this.background = background;
    }

    /** Called for each parcel that this node has stored. Never waits, and keeps one parcel at most. */
    void offer(Parcel parcel) {
        if (parcel.hasVerifiedCut()
                && parcel.getSerializedSize() >= MIN_SAMPLE_BYTES
                && tryBegin(DatasetId.parse(parcel.getVerifiedCut().getDataset()))) {
            background.execute(() -> runWarmUp(parcel));
        }
    }

    private void runWarmUp(Parcel sample) {
        try {
            warmUp.accept(sample);
        } catch (TrixelException e) {
            // Memory may be short, and the pieces of split tiles are not as a loader sends them.
            LOG.debug("The verifier's warm-up ended early: {}", e.getMessage());
        } finally {
            end();
        }
    }

    private synchronized boolean tryBegin(DatasetId dataset) {
        if (isBusy || sampledDatasets.size() == MAX_DATASETS || !sampledDatasets.add(dataset)) {
            return false;
        }
        isBusy = true;
        return true;
    }

    private synchronized void end() {
        isBusy = false;
    }
}
