package org.trixel.piece.codec.value;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.trixel.model.cells.LayerValues;
import org.trixel.model.cells.Packing;
import org.trixel.piece.codec.BlockBuffer;
import org.trixel.piece.codec.LittleEndian;
import org.trixel.piece.codec.bitmap.BitStreams;
import org.trixel.piece.codec.bitmap.CellMask;
import org.trixel.piece.codec.bitmap.EdgeCodedBitmap;
import org.trixel.piece.simd.VectorKernels;

/**
 * The loops of an {@link OctetAdder}. This class is the scalar fallback, which decodes each value on its own, and
 * {@link VectorOctetLoops} overrides it with SIMD code.
 */
class OctetLoops {
    @SuppressWarnings("ClassInitializationDeadlock") // The lambda runs only after this class is initialised.
    static final VectorKernels<OctetLoops> KERNELS =
            new VectorKernels<>(new OctetLoops(), () -> new VectorOctetLoops(), OctetLoops::warmUpTask);

    private static final long EACH_OCTET = 0x0706050403020100L;
    private static final long EACH_WORD = 0x0808080808080808L;

    boolean select(OctetAdder adder, long[] missing, long[] nonZero, long[] kept, int from) {
        long any = 0;
        for (int word = 0; word < BitStreams.WORDS; word++) {
            adder.counted[adder.countedAt + word] = kept[from + word] & ~missing[word] & adder.keepsZeros;
            adder.wanted[word] = kept[from + word] & nonZero[word];
            any |= adder.wanted[word];
        }
        return any != 0;
    }

    /** Copies a bitmap's octets to {@code lanes}, lists the numbers of those that have cells, and returns how many.
     *
     * @param width 8; or 16, to list pairs of octets by the first of each
     */
    int list(long[] cells, byte[] lanes, byte[] octets, int width) {
        int count = 0;
        for (int word = 0; word < BitStreams.WORDS; word++) {
            LittleEndian.putLong(lanes, word * Long.BYTES, cells[word]);
            count = list((int) firstsOf(LittleEndian.nonZeroBytes(cells[word]), width), word, octets, count);
        }
        return count;
    }

    static long firstsOf(long marks, int width) {
        long isPair = -(width >> 4);
        return (marks | marks >>> 1 & isPair) & (0x5555555555555555L | ~isPair);
    }

    /** Lists those of a word's octets that have a mark, and returns the new length of the list. */
    static int list(int marks, int word, byte[] octets, int count) {
        LittleEndian.putLong(
                octets, count, Long.compress(EACH_OCTET + word * EACH_WORD, EdgeCodedBitmap.BYTE_MASKS[marks]));
        return count + Integer.bitCount(marks);
    }

    void add(OctetAdder adder, FrameReader frame, int[] starts, double splitter, boolean mustTest) {
        long[] nonZero = frame.nonZero();
        PackedCodes codes = frame.codes();
        ValueCoding coding = frame.coding();
        Packing packing = frame.packingOrNone();
        for (int i = 0; i < adder.count; i++) {
            int octet = adder.octets[i] & 0xFF;
            int word = octet / Long.BYTES;
            for (long left = (adder.lanes[octet] & 0xFFL) << octet * Byte.SIZE; left != 0; left &= left - 1) {
                long cell = left & -left;
                long code = codes.get(adder.firstRanks[word] + Long.bitCount(nonZero[word] & cell - 1));
                double value = coding.numberOf(code) * packing.scale() + packing.offset();
                boolean passes = true;
                if (mustTest) {
                    passes = value >= adder.least && value < adder.limit;
                    adder.counted[adder.countedAt + word] ^= cell & (adder.keepsZeros ^ (passes ? -1 : 0));
                }
                if (passes) {
                    int at = starts[word] + Long.numberOfTrailingZeros(cell);
                    double high = value + splitter - splitter;
                    adder.highs[at] += high;
                    adder.lows[at] += value - high;
                }
            }
        }
    }

    /** As {@link #add} without a test, where the listed octets and the sums are by rank. Floats must have one sign. */
    void addByRank(OctetAdder adder, FrameReader frame, double splitter) {
        PackedCodes codes = frame.codes();
        ValueCoding coding = frame.coding();
        Packing packing = frame.packingOrNone();
        for (int i = 0; i < adder.count; i++) {
            int octet = adder.octets[i] & 0xFF;
            for (int left = adder.lanes[octet] & 0xFF; left != 0; left &= left - 1) {
                int rank = octet * Byte.SIZE + Integer.numberOfTrailingZeros(left);
                double value = coding.numberOf(codes.get(rank)) * packing.scale() + packing.offset();
                double high = value + splitter - splitter;
                adder.highsByRank[rank] += high;
                adder.lowsByRank[rank] += value - high;
            }
        }
    }

    /** The width of the list that {@link #addWholes} takes. */
    int wholeLanes() {
        return Byte.SIZE;
    }

    /** As {@link #addByRank}, it adds {@code first + (offset << shift >> dropped)} to the whole numbers. */
    void addWholes(OctetAdder adder, PackedCodes codes, int dropped, int first) {
        int lanes = (1 << wholeLanes()) - 1;
        for (int i = 0; i < adder.count; i++) {
            int octet = adder.octets[i] & 0xFF;
            for (int left = LittleEndian.intAt(adder.lanes, octet) & lanes; left != 0; left &= left - 1) {
                int rank = octet * Byte.SIZE + Integer.numberOfTrailingZeros(left);
                adder.wholesByRank[rank] += first + (int) (codes.get(rank) - codes.base() >> dropped);
            }
        }
    }

    /** As {@link #addByRank}, for integers. It adds the bits of each value, plus a bias, to the mantissas. */
    void addMantissas(OctetAdder adder, PackedCodes codes, Packing packing, long bias) {
        for (int i = 0; i < adder.count; i++) {
            int octet = adder.octets[i] & 0xFF;
            for (int left = adder.lanes[octet] & 0xFF; left != 0; left &= left - 1) {
                int rank = octet * Byte.SIZE + Integer.numberOfTrailingZeros(left);
                double value = (double) codes.get(rank) * packing.scale() + packing.offset();
                adder.mantissasByRank[rank] += Double.doubleToRawLongBits(value) + bias;
            }
        }
    }

    /** Moves the mantissas, which count units, to the sums by rank: so many digits to the low ones, and the rest to the high. */
    void split(OctetAdder adder, double unit, int lowDigits) {
        for (int rank = 0; rank < adder.rankedCount; rank++) {
            long high = adder.mantissasByRank[rank] & -1L << lowDigits;
            adder.highsByRank[rank] += (double) high * unit;
            adder.lowsByRank[rank] += (double) (adder.mantissasByRank[rank] - high) * unit;
            adder.mantissasByRank[rank] = 0;
        }
    }

    /** Moves whole numbers of a unit to sums. */
    void widen(int[] wholes, double unit, double[] sums) {
        for (int rank = 0; rank < wholes.length; rank++) {
            sums[rank] += wholes[rank] * unit;
        }
        Arrays.fill(wholes, 0);
    }

    /** Moves each sum by rank among some cells to {@code sums[starts[w] + b]}, for the cell at bit b of word w. */
    void fold(double[] byRank, long[] cells, int[] starts, double[] sums) {
        for (int word = 0, rank = 0; word < BitStreams.WORDS; word++) {
            for (long left = cells[word]; left != 0; left &= left - 1, rank++) {
                sums[starts[word] + Long.numberOfTrailingZeros(left)] += byRank[rank];
                byRank[rank] = 0;
            }
        }
    }

    private static Runnable warmUpTask(OctetLoops loops) {
        List<FrameReader> frames = new ArrayList<>();
        frames.add(frameOf(cell -> (float) Math.sqrt(cell + 2), Packing.NONE));
        frames.add(frameOf(cell -> (float) Math.sin(cell + 2), Packing.NONE));
        frames.add(frameOf(cell -> (float) (cell * 0.01), Packing.NONE));
        frames.add(frameOf(cell -> cell * cell, new Packing(0.3, 7)));
        frames.add(frameOf(cell -> Math.sqrt(cell + 2), Packing.NONE));
        double[] sums = new double[2 * Long.SIZE];
        long[] none = new long[BitStreams.WORDS];
        long[] kept = new long[BitStreams.WORDS];
        Arrays.fill(kept, 0, 2, 0x0FFF_F0FF_00FF_0FF0L);
        int[] starts = new int[BitStreams.WORDS];
        OctetAdder[] adders = {
            new OctetAdder(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY, sums, sums, kept.clone()),
            new OctetAdder(0.5, 7, sums, sums, kept.clone())
        };
        FrameReader[] all = frames.toArray(FrameReader[]::new);
        return () -> {
            for (FrameReader frame : all) {
                for (int turn = 0; turn < 4; turn++) {
                    OctetAdder adder = adders[turn & 1];
                    loops.select(adder, frame.missing(), frame.nonZero(), turn < 3 ? kept : none, 0);
                    adder.count = loops.list(kept, adder.lanes, adder.octets, Byte.SIZE);
                    loops.add(adder, frame, starts, turn & 2, turn % 2 == 1);
                    loops.addByRank(adder, frame, turn & 2);
                    loops.addWholes(adder, frame.codes(), 0, turn);
                    adder.rankedCount = 2 * Long.SIZE;
                    loops.addMantissas(adder, frame.codes(), frame.packingOrNone(), 0);
                    loops.split(adder, 1, Integer.SIZE);
                    loops.fold(adder.highsByRank, kept, starts, sums);
                }
            }
        };
    }

    private static FrameReader frameOf(IntToDoubleFunction numberOfCell, Packing packing) {
        CellMask cells = CellMask.first(CellMask.MAX_CELLS);
        int[] indexes = IntStream.range(0, cells.count()).toArray();
        double[] numbers = Arrays.stream(indexes).mapToDouble(numberOfCell).toArray();
        byte[] frame =
                new FrameEncoder(cells.count()).encode(new LayerValues.Doubles(numbers, packing), indexes, cells);
        byte[] block = FrameEncoder.toBlock(List.of(frame));
        BlockBuffer buffer = new BlockBuffer();
        System.arraycopy(block, 0, buffer.take(block.length), 0, block.length);
        return new FrameReader(buffer, 1, cells).at(0);
    }
}
