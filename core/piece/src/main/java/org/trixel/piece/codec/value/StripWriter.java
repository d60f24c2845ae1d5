package org.trixel.piece.codec.value;

import static org.trixel.piece.codec.value.LineLoops.STRIPS;
import static org.trixel.piece.rows.Sheet.LANES;
import static org.trixel.piece.rows.Sheet.STRIP;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.BlockParts;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.ChecksummedBlock;
import org.trixel.piece.rows.Slots;

/**
 * Encodes a block of frames again as strips, which {@link BlockRows} reads, if that is shorter. The same frames always give
 * the same bytes. Of two forms it takes the one that is slower to decode only if that saves enough
 * (journal/decisions/strips.md).
 */
final class StripWriter {
    /** There is one for each busy thread. */
    private static final Queue<StripWriter> IDLE = new ConcurrentLinkedQueue<>();

    // The share of its bytes that a form must save: prediction from the left, and each of the paces.
    private static final double PRICE_OF_LEFT = 0.06;
    private static final double[] PRICES_OF_PACES = {0, 0.03, 0.1};

    /** What is left of those prices if the fewest bytes are wanted. */
    private static final double THRIFT = 0.1;

    private final BlockCodes codes = new BlockCodes();
    private final StripCursor cursor = new StripCursor();
    private final int[] above = new int[STRIPS * STRIP];
    private final int[] errors = new int[Slots.MAX * STRIPS * STRIP];

    /** For each strip and slot, the bits that its errors need. */
    private final byte[] needs = new byte[errors.length / LANES];

    private final int[] changes = new int[Slots.MAX * STRIPS];

    /** By the bits that a run needs, how many errors such runs have. */
    private final int[] counts = new int[Integer.SIZE + 1];

    private final ByteWriter out = new ByteWriter(256);
    private final byte[] body = new byte[errors.length * Integer.BYTES + BlockBuffer.SPARE_BYTES];
    private Slots slots = Slots.of(1);

    /** @param length that of the block which it is to beat */
    static Optional<BlockParts> ifShorter(FrameReader frames, int length, boolean wantsFewestBytes) {
        StripWriter writer = Objects.requireNonNullElseGet(IDLE.poll(), StripWriter::new);
        Optional<BlockParts> block = writer.encode(frames, length, wantsFewestBytes, StripLoops.KERNELS.best());
        IDLE.add(writer);
        return block;
    }

    Optional<BlockParts> encode(FrameReader frames, int length, boolean wantsFewestBytes, StripLoops loops) {
        if (!codes.load(frames, wantsFewestBytes, loops)) {
            return Optional.empty();
        }
        slots = codes.slots();
        for (int line = 0; line < slots.lines(); line++) {
            codes.layout().findChanges(line, LineLoops.KERNELS.best(), changes, line * STRIPS);
        }
        double thrift = wantsFewestBytes ? THRIFT : 1;
        // Every eighth step chooses the predictor.
        int sample = codes.codedSlots()
                & slots.ofSteps(0x01010101 << Integer.numberOfTrailingZeros(codes.codedSlots()) & slots.ofRow(0));
        boolean usesLeft =
                findErrors(true, sample, loops) * (1 + thrift * PRICE_OF_LEFT) < findErrors(false, sample, loops);
        if (usesLeft || sample != codes.codedSlots()) {
            findErrors(usesLeft, codes.codedSlots(), loops);
        }
        int pace = choosePace(thrift);
        if (measure(pace, 1) >= length) {
            return Optional.empty();
        }
        StripHeader header = new StripHeader(
                usesLeft, pace, codes.hasZeros(), codes.hasMissing(), codes.shift(), chooseWidths(), codes.codings());
        out.clear();
        header.write(slots, out);
        codes.writeMissing(out);
        writeRuns(header, loops);
        return out.size() + ChecksummedBlock.TRAILER_BYTES >= length
                ? Optional.empty()
                : Optional.of(
                        BlockParts.of(ChecksummedBlock.encodeUncompressed(out)).withBounds(header.bounds()));
    }

    /** Returns the bits that they need, were each slot to have its own width. */
    private long findErrors(boolean usesLeft, int wanted, StripLoops loops) {
        long[] rows = codes.layout().rows();
        cursor.setForm(slots, rows, usesLeft, codes.shift());
        cursor.wanted = wanted;
        codes.layout().fillAbove(codes.codings(), codes.shift(), above, 0);
        Arrays.fill(needs, 0, slots.lines() * STRIPS * Slots.MAX, (byte) 0);
        for (int line = 0; line < slots.lines(); line++) {
            Arrays.fill(cursor.carries, 0);
            for (int strip = 0; strip < STRIPS; strip++) {
                int from = (line * STRIPS + strip) * STRIP;
                loops.findErrors(
                        cursor, line * slots.count(), strip * LANES, codes.sheet(), from, above, errors, needs);
            }
        }
        int bits = 0;
        for (int index = 0; index < slots.lines() * STRIPS * Slots.MAX; index++) {
            bits += needs[index];
        }
        return bits;
    }

    private int choosePace(double thrift) {
        int stride = Math.min(slots.lines(), 4);
        int best = 0;
        double least = Double.POSITIVE_INFINITY;
        for (int pace = 0; pace < PRICES_OF_PACES.length; pace++) {
            double cost = measure(pace, stride) * (1 + thrift * PRICES_OF_PACES[pace]);
            best = cost < least ? pace : best;
            least = Math.min(least, cost);
        }
        return best;
    }

    /** About the bytes of the runs of every so many lines. It also fills {@link #counts}. */
    private int measure(int pace, int stride) {
        Arrays.fill(counts, 0);
        int bits = 0;
        for (int line = stride - 1; line < slots.lines(); line += stride) {
            for (int strip = line * STRIPS; strip < (line + 1) * STRIPS; strip++) {
                int starts = codes.layout().runStarts(changes[strip], pace);
                for (int first = 0, end; first < cursor.count; first = end) {
                    end = cursor.runEnd(starts, first);
                    int count = cellsOf(strip, first) * (end - first);
                    int need = needOf(strip, first, end);
                    counts[need] += count;
                    bits += count == 0 ? 0 : 4 + count * need;
                }
            }
        }
        return bits / Byte.SIZE;
    }

    private int cellsOf(int strip, int slot) {
        return Integer.bitCount((char) (cursor.rows[strip / STRIPS * cursor.count + slot] >>> strip % STRIPS * LANES));
    }

    private int needOf(int strip, int first, int end) {
        int need = needs[strip * Slots.MAX + first];
        for (int slot = first + 1; slot < end; slot++) {
            need = Math.max(need, needs[strip * Slots.MAX + slot]);
        }
        return need;
    }

    /** Gives up the widths that cost least to round up, until few enough are left. */
    private int chooseWidths() {
        int widths = 0;
        for (int need = 1; need < counts.length; need++) {
            int legal = roundUp(need, StripHeader.LEGAL_WIDTHS);
            counts[legal] += legal == need ? 0 : counts[need];
            widths |= counts[need] == 0 ? 0 : 1 << legal - 1;
        }
        while (Integer.bitCount(widths) > StripHeader.MAX_WIDTHS) {
            int cheapest = 0;
            int least = Integer.MAX_VALUE;
            for (int left = widths; Integer.bitCount(left) > 1; left &= left - 1) {
                int width = Integer.numberOfTrailingZeros(left) + 1;
                int cost = counts[width] * (roundUp(width + 1, widths) - width);
                cheapest = cost < least ? width : cheapest;
                least = Math.min(least, cost);
            }
            widths &= ~(1 << cheapest - 1);
            counts[roundUp(cheapest, widths)] += counts[cheapest];
        }
        return widths;
    }

    private static int roundUp(int need, int widths) {
        return need == 0 ? 0 : need + Integer.numberOfTrailingZeros(widths >>> need - 1);
    }

    private void writeRuns(StripHeader header, StripLoops loops) {
        byte[] names = new byte[slots.lines() * STRIPS * Slots.MAX / 2];
        int runs = 0;
        int size = 0;
        for (int strip = 0; strip < slots.lines() * STRIPS; strip++) {
            int starts = codes.layout().runStarts(changes[strip], header.pace());
            for (int first = 0, end; first < cursor.count; first = end) {
                end = cursor.runEnd(starts, first);
                int cells = cellsOf(strip, first);
                if (cells > 0) {
                    int width = roundUp(needOf(strip, first, end), header.widths());
                    names[runs >> 1] |= (byte) (Long.bitCount(header.widths() & (1L << width) - 1) << (runs & 1) * 4);
                    runs++;
                    int length = cells * width + 7 >> 3;
                    loops.pack(errors, strip * STRIP + first * LANES, end - first, width, length, body, size);
                    size += (end - first) * length;
                }
            }
        }
        out.writeVarint(runs + 1 >> 1);
        out.write(names, runs + 1 >> 1);
        out.write(body, size);
    }
}
