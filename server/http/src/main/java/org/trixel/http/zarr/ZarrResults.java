package org.trixel.http.zarr;

import com.google.common.hash.HashCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.result.JobId;
import org.trixel.node.crash.CrashGuard;
import org.trixel.node.query.plan.JobPlan;
import org.trixel.node.scheduler.memory.ParentBudget;
import org.trixel.protocol.v1.BlockProto;
import org.trixel.protocol.v1.ChunkSet;
import org.trixel.protocol.v1.FetchRequest;
import org.trixel.protocol.v1.JobRecord;
import org.trixel.protocol.v1.LayoutProto;
import org.trixel.protocol.v1.ResultFrame;

/**
 * Serves the results of jobs as stores of Zarr version 2, and their maps as GeoTIFF. It is a client of its own
 * node's {@code Fetch}, and asks only for the chunks that a reader wants. Readers fetch each variable apart, so it keeps
 * those chunks for a while, packed. Every read checks its caller first, while it waits, and last. Thread-safe.
 */
public final class ZarrResults {
    /** The most heap that making and sending one object takes: its values, their bytes, and those compressed. */
    public static final int BYTES_TO_READ = 4 * ZarrVariable.MAX_CHUNK_BYTES;

    /** Readers try again by themselves: xarray four times. */
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(10);
    private static final Pattern CHUNK_KEY = Pattern.compile("([^/]+)/([-\\d][-\\d./]*)");
    private static final int BYTES_A_BLOCK = 256;

    private record ChunkKey(HashCode job, int index) {}

    /** The node's {@code Fetch}, for one caller. */
    public interface Fetcher {
        void fetch(FetchRequest request, Consumer<ResultFrame> frames);
    }

    /** A file that is made as it is read. */
    public interface RangedFile {
        long length();

        /** Waits until the beginning of a range can be made, and returns what makes one or more bytes of it. */
        Supplier<byte[]> prepare(long first, long end);
    }

    private final Function<JobId, Optional<JobRecord>> records;
    private final SharedLoads<HashCode, ZarrGroup> groups;
    private final SharedLoads<ChunkKey, List<BlockProto>> chunks;
    private final ParentBudget.Child arriving;

    public ZarrResults(ParentBudget heap, Function<JobId, Optional<JobRecord>> records) {
        this.records = records;
        groups = new SharedLoads<>(heap.heapBytes() / 32, ZarrGroup::heapBytes);
        chunks = new SharedLoads<>(
                heap.heapBytes() / 16,
                blocks -> blocks.stream().mapToInt(ZarrResults::bytesOf).sum());
        arriving = heap.newChild(ParentBudget.Role.HOLDER, BYTES_TO_READ);
    }

    /**
     * Waits until an object of a job's store can be made, and returns what makes it. So no memory need be set aside
     * while a job is waited for. The object is empty only for metadata, since readers take an absent chunk for missing
     * values.
     *
     * @param checkDelivery refuses a caller who may no longer be given the job's result
     */
    public Supplier<Optional<byte[]>> prepare(
            JobId job, String key, Fetcher fetcher, Consumer<JobRecord> checkDelivery) {
        Read read = new Read(job, fetcher, checkDelivery);
        Matcher chunk = CHUNK_KEY.matcher(key);
        if (!chunk.matches()) {
            var _ = read.group();
            return () -> read.checked(read.group().metadata(key));
        }
        for (int source : read.group().sourcesOf(chunk.group(1), chunk.group(2))) {
            read.blocksOf(source, _ -> {});
        }
        return () -> read.checked(Optional.of(read.group().encode(chunk.group(1), chunk.group(2), read::blocksOf)));
    }

    /** What the store's own address gives, for GDAL. {@code store} is that address's last segment. */
    public RangedFile listOfMaps(JobId job, String store, Fetcher fetcher, Consumer<JobRecord> checkDelivery) {
        Read read = new Read(job, fetcher, checkDelivery);
        MapList list = read.group().listOfMaps(store);
        return new RangedFile() {
            @Override
            public long length() {
                return list.length();
            }

            @Override
            public Supplier<byte[]> prepare(long first, long end) {
                return () -> read.checked(list.piece(first, end));
            }
        };
    }

    /** One map of an entry, for GDAL. The other parameters are those of {@link #prepare}. */
    public RangedFile tiffOf(JobId job, String entry, long map, Fetcher fetcher, Consumer<JobRecord> checkDelivery) {
        Read read = new Read(job, fetcher, checkDelivery);
        GeoTiffView tiff = read.group().tiffOf(entry, map);
        return new RangedFile() {
            @Override
            public long length() {
                return tiff.length();
            }

            @Override
            public Supplier<byte[]> prepare(long first, long end) {
                for (int source :
                        tiff.slabAt(first, end).map(read.group()::chunksOf).orElse(Set.of())) {
                    read.blocksOf(source, _ -> {});
                }
                return () -> read.checked(
                        tiff.piece(first, end, slab -> read.group().valuesOf(entry, slab, read::blocksOf)));
            }
        };
    }

    private static int bytesOf(BlockProto block) {
        return BYTES_A_BLOCK + block.getSerializedSize() + Long.BYTES * block.getTrixelsCount();
    }

    /** One request's calls, of which the first checks that its caller may fetch the job. */
    private final class Read {
        private final JobId job;
        private final Fetcher fetcher;

        private final Runnable check;
        private final HashCode digest;

        Read(JobId job, Fetcher fetcher, Consumer<JobRecord> checkDelivery) {
            this.job = job;
            this.fetcher = fetcher;
            fetcher.fetch(request().setOnly(ChunkSet.getDefaultInstance()).build(), _ -> {});
            JobRecord confirmed = records.apply(job)
                    .orElseThrow(() -> new TrixelException(ErrorCode.UNKNOWN_JOB, "Job '%s' has expired.", job));
            digest = JobPlan.digestOf(confirmed);
            JobRecord brief = confirmed.toBuilder().clearText().clearRegions().build();
            check = () -> checkDelivery.accept(brief);
        }

        <T> T checked(T object) {
            check.run();
            return object;
        }

        ZarrGroup group() {
            return groups.get(digest, this::fetchGroup, check);
        }

        void blocksOf(int chunk, Consumer<BlockProto> blocks) {
            chunks.get(new ChunkKey(digest, chunk), () -> fetchChunk(chunk), check)
                    .forEach(blocks);
        }

        private ZarrGroup fetchGroup() {
            List<ResultFrame> layouts = new ArrayList<>();
            FetchRequest.Builder request = request().setOnly(ChunkSet.getDefaultInstance());
            fetcher.fetch(request.setOmitLayout(false).setWantsHeader(true).build(), frame -> {
                if (frame.hasLayout()) {
                    layouts.add(frame);
                }
            });
            LayoutProto layout = layouts.getFirst().getLayout();
            if (layout.getAxesList().stream().anyMatch(LayoutProto.Axis::hasCells)) {
                throw new TrixelException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "A result by cells is not served as Zarr. Fetch it with 'trixel result'.");
            }
            long[] trixels = layout.getAxesList().stream()
                    .filter(LayoutProto.Axis::hasTrixelLevel)
                    .findAny()
                    .map(axis -> trixelsAt(axis.getTrixelLevel()))
                    .orElse(new long[0]);
            return new ZarrGroup(layout, layouts.getFirst().getChunking(), trixels);
        }

        private long[] trixelsAt(int level) {
            try (ParentBudget.Lease memory = arriving.newLease()) {
                return TrixelAxis.idsAt(level, blocks -> fetchBlocks(request(), blocks), memory::grow);
            }
        }

        private List<BlockProto> fetchChunk(int chunk) {
            List<BlockProto> blocks = new ArrayList<>();
            try (ParentBudget.Lease memory = arriving.newLease()) {
                fetchBlocks(request().setOnly(ChunkSet.newBuilder().addIndices(chunk)), block -> {
                    memory.grow(bytesOf(block));
                    blocks.add(block);
                });
            }
            return blocks;
        }

        private void fetchBlocks(FetchRequest.Builder request, Consumer<BlockProto> blocks) {
            fetcher.fetch(request.build(), frame -> {
                if (frame.hasBlock()) {
                    blocks.accept(frame.getBlock());
                }
            });
        }

        private FetchRequest.Builder request() {
            return FetchRequest.newBuilder()
                    .setJob(job.text())
                    .setOmitLayout(true)
                    .setAcceptsPacked(true)
                    .setAcceptsFloatPlanes(true)
                    // Readers retry by themselves, so a job that has crashed nodes gets no trial here.
                    .setAgeMillis(CrashGuard.MAX_CRASH_AGE.toMillis())
                    .setTimeoutMillis(REPLICA_TIMEOUT.toMillis())
                    .setCatalogTimeoutMillis(CATALOG_TIMEOUT.toMillis());
        }
    }
}
