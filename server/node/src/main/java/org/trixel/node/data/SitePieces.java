package org.trixel.node.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.view.CatalogView;
import org.trixel.catalog.view.StoredBatch;
import org.trixel.disk.PieceStore;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Feature;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tile;
import org.trixel.node.rpc.JobTrafficCounter;
import org.trixel.node.rpc.PeerNetwork;
import org.trixel.piece.Piece;
import org.trixel.piece.PieceBytes;
import org.trixel.protocol.ModelWire;
import org.trixel.protocol.TileSetWire;
import org.trixel.protocol.rpc.TaskGroup;
import org.trixel.protocol.v1.GiveReceiptsRequest;
import org.trixel.protocol.v1.JobFrame;
import org.trixel.protocol.v1.PagesRequest;
import org.trixel.protocol.v1.PeersGrpc;
import org.trixel.protocol.v1.PiecePages;

/**
 * Remote reads, for joins with placed timeless tiles, and of tiles of two sizes: a scan reads such a piece from a node of its own site, a few pages at
 * a time, through a cache in the heap and a larger one on disk. So only the layers and places that it needs move, and no
 * cell crosses a link. A scan at the holder of such a tile reads its other pieces in the same way. It is both ends of
 * the {@code ReadPages} call. Thread-safe.
 */
public final class SitePieces {
    private static final Logger LOG = LoggerFactory.getLogger(SitePieces.class);
    private static final int HEAP_SHARE = 32;
    /** The index of the cache on disk then takes about a hundredth of the heap. */
    private static final int HEAPS_ON_DISK = 2;

    private static final int FREE_DISK_SHARE = 16;
    private static final int BYTES_A_CACHED_PAGE = 200;
    private static final int MAX_STARTS_AT_ONCE = 32;
    private static final int MAX_PAGES_OF_A_START = 4;

    /** Far longer than a call takes on a starved machine. A frozen source is given up sooner, as in any call. */
    private static final Duration GRACE_OF_A_FETCH = Duration.ofSeconds(20);

    /** Holders build compacted pieces themselves, so two copies of a key need not have the same bytes. */
    private record Copy(PieceKey key, int length, long headHash) {}

    private record Page(Copy copy, int number) {}

    /** A batch's piece of a leaf. */
    public record Wanted(StoredBatch batch, Tile tile) {
        PieceKey key() {
            return new PieceKey(batch.id(), tile);
        }
    }

    private final PeerNetwork network;
    private final CatalogView catalog;
    private final PieceStore store;
    private final Cache<Page, ByteString> pages;
    private final PageFile<Page> pagesOnDisk;

    /** The chunks of a job want the same pages at the same moment, and only the first should fetch them. */
    private final SingleFlight<PieceKey> fetching = new SingleFlight<>(GRACE_OF_A_FETCH);

    private final Cache<PieceKey, Copy> copies;

    /** @param scratch a folder that is emptied at each start */
    public SitePieces(PeerNetwork network, CatalogView catalog, PieceStore store, long heapBytes, Path scratch) {
        this.network = network;
        this.catalog = catalog;
        this.store = store;
        long room = Math.min(HEAPS_ON_DISK * heapBytes, scratch.toFile().getUsableSpace() / FREE_DISK_SHARE);
        pagesOnDisk = new PageFile<>(scratch.resolve("pages"), room, store::hasRoomInFolder);
        // As many as there may be pages on disk, since a small piece has only one.
        copies = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumSize(heapBytes * HEAPS_ON_DISK / PagedBytes.PAGE_BYTES)
                .build();
        pages = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(heapBytes / HEAP_SHARE)
                .weigher((Page _, ByteString page) -> page.size() + BYTES_A_CACHED_PAGE)
                .build();
    }

    /** Both this and its reads fail with {@link ErrorCode#DATA_UNAVAILABLE} if no node of this site gives the piece. */
    public PieceBytes open(StoredBatch batch, Tile tile, JobTrafficCounter traffic) {
        PieceKey key = new PieceKey(batch.id(), tile);
        Copy known = copies.getIfPresent(key);
        Copy copy = known != null ? known : fetching.inTurn(key, () -> fetchStart(batch, key, traffic));
        return new PagedBytes(
                copy.length(),
                number -> isCached(new Page(copy, number)),
                number -> cached(new Page(copy, number)),
                numbers -> fetching.inTurn(key, () -> fetch(batch, copy, numbers, traffic)));
    }

    private Copy fetchStart(StoredBatch batch, PieceKey key, JobTrafficCounter traffic) {
        Copy known = copies.getIfPresent(key);
        return known != null ? known : copyOf(key, ask(batch, key, List.of(0), _ -> true, traffic));
    }

    /** Fetches the starts of those that are not known here, many to a call. A failure is left for {@link #open} to meet. */
    public void prefetch(List<Wanted> wanted, JobTrafficCounter traffic) {
        List<Wanted> unknown = wanted.stream()
                .filter(each -> copies.getIfPresent(each.key()) == null)
                .toList();
        if (unknown.size() < 2 || !Feature.PREFETCHED_PIECES.isIn(catalog.format())) {
            return;
        }
        ListMultimap<Member, PieceKey> bySource =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        unknown.forEach(each -> sources(each.batch(), each.tile()).stream()
                .findFirst()
                .ifPresent(source -> bySource.put(source, each.key())));
        TaskGroup.forEach(List.copyOf(bySource.keySet()), source -> {
            AtomicBoolean answers = new AtomicBoolean(true);
            for (List<PieceKey> some : Lists.partition(bySource.get(source), MAX_STARTS_AT_ONCE)) {
                if (answers.get()) {
                    fetching.forIdle(some, idle -> answers.set(fetchStarts(source, idle, traffic)));
                }
            }
        });
    }

    /** Returns false if the source did not answer. */
    private boolean fetchStarts(Member source, List<PieceKey> keys, JobTrafficCounter traffic) {
        List<PieceKey> unknown =
                keys.stream().filter(key -> copies.getIfPresent(key) == null).toList();
        if (unknown.isEmpty()) {
            return true;
        }
        PagesRequest request = PagesRequest.newBuilder()
                .setJob(traffic.job())
                .addAllStarts(Lists.transform(unknown, ModelWire::encode))
                .build();
        Optional<PiecePages> reply = ask(source, request, traffic);
        reply.ifPresent(found -> Streams.forEachPair(unknown.stream(), found.getStartsList().stream(), (key, start) -> {
            if (start.getPagesCount() > 0) {
                keep(key, IntStream.range(0, start.getPagesCount()).boxed().toList(), start);
            }
        }));
        return reply.isPresent();
    }

    /** The tile map by which pieces are found. */
    public TileMap map() {
        return catalog.tileMap();
    }

    private boolean isCached(Page page) {
        return pages.asMap().containsKey(page) || pagesOnDisk.has(page);
    }

    private Optional<ByteString> cached(Page page) {
        return Optional.ofNullable(pages.getIfPresent(page)).or(() -> {
            Optional<ByteString> read = pagesOnDisk.get(page);
            read.ifPresent(bytes -> pages.put(page, bytes));
            return read;
        });
    }

    /** Returns the first of the pages, and caches all. Any of them may have come while it waited for its turn. */
    private ByteString fetch(StoredBatch batch, Copy copy, List<Integer> numbers, JobTrafficCounter traffic) {
        int first = numbers.getFirst();
        return cached(new Page(copy, first)).orElseGet(() -> {
            List<Integer> lacking = numbers.stream()
                    .filter(number -> number == first || !isCached(new Page(copy, number)))
                    .toList();
            return ask(batch, copy.key(), lacking, copy::equals, traffic).getPages(0);
        });
    }

    /** For a piece that may be corrupt. Has its sources verify it, after which one that has a bad copy withholds and repairs it. */
    public void doubt(StoredBatch batch, Tile tile) {
        PieceKey key = new PieceKey(batch.id(), tile);
        GiveReceiptsRequest.Builder request = GiveReceiptsRequest.newBuilder().setVerify(true);
        request.addBatchesBuilder().setId(ModelWire.encode(batch.id())).setTiles(TileSetWire.encode(List.of(tile)));
        var _ = network.askAll(sources(batch, tile), PeersGrpc.getGiveReceiptsMethod(), request.build());
        copies.invalidate(key);
        pages.asMap().keySet().removeIf(page -> page.copy().key().equals(key));
        pagesOnDisk.clear();
    }

    private PiecePages ask(
            StoredBatch batch, PieceKey key, List<Integer> numbers, Predicate<Copy> suits, JobTrafficCounter traffic) {
        PagesRequest request = PagesRequest.newBuilder()
                .setJob(traffic.job())
                .setKey(ModelWire.encode(key))
                .addAllPages(numbers)
                .build();
        for (Member source : sources(batch, key.tile())) {
            Optional<PiecePages> reply = ask(source, request, traffic).filter(its -> suits.test(copyOf(key, its)));
            if (reply.isPresent()) {
                keep(key, numbers, reply.get());
                return reply.get();
            }
        }
        copies.invalidate(key);
        throw new TrixelException(ErrorCode.DATA_UNAVAILABLE, "No node of this site has %s.", key);
    }

    private void keep(PieceKey key, List<Integer> numbers, PiecePages reply) {
        Copy copy = copyOf(key, reply);
        Streams.forEachPair(numbers.stream(), reply.getPagesList().stream(), (number, bytes) -> {
            pages.put(new Page(copy, number), bytes);
            pagesOnDisk.put(new Page(copy, number), bytes);
        });
        copies.put(key, copy);
    }

    private Optional<PiecePages> ask(Member source, PagesRequest request, JobTrafficCounter traffic) {
        List<PiecePages> replies = new ArrayList<>();
        try {
            traffic.ask(source, PeersGrpc.getReadPagesMethod(), request, frame -> replies.add(frame.getPages()));
        } catch (TrixelException e) {
            TrixelException.throwIfInterrupted();
            LOG.debug("Node {} gave no pages: {}", source, e.getMessage());
        }
        return replies.stream().findFirst();
    }

    /** Half of a site's nodes prefer each of its two holders. */
    private List<Member> sources(StoredBatch batch, Tile tile) {
        List<Member> holders = new ArrayList<>(catalog.tileMap().holders(tile));
        holders.removeIf(node -> !network.isAtThisSite(node));
        Collections.rotate(holders, network.self().name().hashCode());
        return Stream.concat(holders.stream(), batch.handoffNodes(tile).stream().filter(network::isAtThisSite))
                .filter(node -> !node.equals(network.self()) && !network.isSuspect(node))
                .distinct()
                .toList();
    }

    private static Copy copyOf(PieceKey key, PiecePages reply) {
        return new Copy(key, reply.getLength(), reply.getHeadHash());
    }

    /** Serves {@code ReadPages}. It waits for no core, since the caller may hold one. The caller checks the checksums. */
    void serve(Member caller, PagesRequest request, Consumer<JobFrame> replies) {
        checkArgument(
                request.getPagesCount() <= PagedBytes.MAX_PAGES_AT_ONCE
                        && request.getStartsCount() <= MAX_STARTS_AT_ONCE,
                "Too many pages");
        Optional<PiecePages> reply = request.hasKey()
                ? read(ModelWire.decode(request.getKey()), _ -> request.getPagesList())
                : Optional.of(PiecePages.newBuilder()
                        .addAllStarts(request.getStartsList().stream()
                                .map(key -> read(ModelWire.decode(key), SitePieces::startOf)
                                        .orElse(PiecePages.getDefaultInstance()))
                                .toList())
                        .build());
        reply.ifPresent(found -> new JobTrafficCounter(network, request.getJob())
                .replyingTo(caller, replies)
                .accept(JobFrame.newBuilder().setPages(found)));
    }

    private static List<Integer> startOf(PieceBytes piece) {
        int pages = Math.ceilDiv(piece.length(), PagedBytes.PAGE_BYTES);
        return IntStream.range(0, pages <= MAX_PAGES_OF_A_START ? pages : 1)
                .boxed()
                .toList();
    }

    private Optional<PiecePages> read(PieceKey key, Function<PieceBytes, List<Integer>> numbers) {
        return store.open(key)
                .filter(_ -> store.has(key))
                .map(piece -> PiecePages.newBuilder()
                        .setLength(piece.length())
                        .setHeadHash(Hashing.farmHashFingerprint64()
                                .hashBytes(piece.read(0, Math.min(piece.length(), Piece.HEAD_BYTES)))
                                .asLong())
                        .addAllPages(numbers.apply(piece).stream()
                                .map(number -> PagedBytes.pageOf(piece, number))
                                .toList())
                        .build());
    }
}
