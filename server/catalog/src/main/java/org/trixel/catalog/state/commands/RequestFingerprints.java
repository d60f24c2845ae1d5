package org.trixel.catalog.state.commands;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.protocol.v1.DatasetProto;
import org.trixel.protocol.v1.DeleteRequest;
import org.trixel.protocol.v1.IngestManifest;

/**
 * Detects the reuse of an idempotency key. A request's id is kept with a fingerprint, a hash of what was asked, so that
 * a different request under the same id is refused rather than taken for a repeat. A fingerprint leaves out whatever
 * may differ between honest retries.
 */
final class RequestFingerprints {
    private RequestFingerprints() {}

    /** Receipts are renewed between tries. Pieces are write-once, so their sizes are enough to tell batches apart. */
    static long of(IngestManifest manifest) {
        Hasher hasher = hasherOf(manifest.toBuilder()
                .clearSeenVersion()
                .clearCopiesCheckedAt()
                .clearBatches()
                .build());
        manifest.getBatchesList()
                .forEach(batch -> hasher.putLong(batch.getCells()).putLong(batch.getBytes()));
        return hasher.hash().asLong();
    }

    static long of(DeleteRequest request) {
        return hasherOf(request.toBuilder()
                        .clearSeenVersion()
                        .clearTimeoutMillis()
                        .build())
                .hash()
                .asLong();
    }

    static long of(DatasetProto dataset) {
        return hasherOf(dataset).hash().asLong();
    }

    static void checkRepeat(long first, long repeat) {
        if (first != repeat) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "The request's id was used for a different request. Nothing was changed. Give each its own id.");
        }
    }

    private static Hasher hasherOf(Message message) {
        Hasher hasher = Hashing.sha256().newHasher();
        CodedOutputStream output = CodedOutputStream.newInstance(Funnels.asOutputStream(hasher));
        // Sorts the entries of maps.
        output.useDeterministicSerialization();
        try {
            message.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return hasher;
    }
}
