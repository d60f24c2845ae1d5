package org.trixel.node.query.reuse;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.trixel.compute.reuse.ReusePolicy;
import org.trixel.disk.PieceStore;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.scheduler.PeriodicTask;

/** A node's {@link SummaryLog} on its real disk, with a size that follows the pieces and the free space. */
public final class SummaryFolder implements AutoCloseable {
    /** An operator's limit. With 0, this node scans for every job. */
    private static final String LIMIT_VARIABLE = "TRIXEL_SUMMARY_BYTES";

    private static final long MAX_BYTES = 64L << 30;

    /** For tests, whose datasets are too small to gain by summaries. */
    private static final ReusePolicy POLICY =
            System.getenv().containsKey("TRIXEL_SUMMARISE_ALL") ? ReusePolicy.ALWAYS : ReusePolicy.WORTHWHILE;

    /** One kind of summary takes about a hundredth of its cells' bytes. */
    private static final int SHARE_OF_PIECES = 8;

    private static final int SHARE_OF_FREE_SPACE = 4;
    private static final long MIN_BYTES = POLICY == ReusePolicy.ALWAYS ? 16 << 20 : 64 << 10;
    private static final Duration LIMIT_AGE = Duration.ofMillis(200);
    private static final Duration TRIM_PERIOD = Duration.ofSeconds(10);

    private final ReuseService service;
    private final PeriodicTask trimming;

    /** It touches no file yet. */
    public SummaryFolder(Path nodeFolder, PieceStore pieces) {
        long maxBytes = maxBytes();
        Supplier<Long> limit = Suppliers.memoizeWithExpiration(
                () -> pieces.hasRoomInFolder()
                        ? Longs.min(
                                maxBytes,
                                Math.max(MIN_BYTES, pieces.bytesStored() / SHARE_OF_PIECES),
                                nodeFolder.toFile().getUsableSpace() / SHARE_OF_FREE_SPACE)
                        : 0,
                LIMIT_AGE);
        SummaryLog log = new SummaryLog(nodeFolder.resolve("summaries"), limit::get);
        service = maxBytes > 0 ? new ReuseService(Optional.of(log), POLICY) : ReuseService.NONE;
        trimming = new PeriodicTask("trimming summaries", TRIM_PERIOD, log::trim);
    }

    private static long maxBytes() {
        String text = System.getenv().getOrDefault(LIMIT_VARIABLE, "").strip();
        if (!text.matches("\\d{0,18}")) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "%s is '%s'. Give a whole number of bytes, or unset it.",
                    LIMIT_VARIABLE,
                    text);
        }
        return text.isEmpty() ? MAX_BYTES : Long.parseLong(text);
    }

    public ReuseService service() {
        return service;
    }

    @Override
    public void close() {
        trimming.close();
    }
}
