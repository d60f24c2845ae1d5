package org.trixel.compute.reuse;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.expression.Expression;
import org.trixel.piece.Patch;
import org.trixel.piece.codec.BlockBounds;

/**
 * The exact states of some aggregates, for each whole degree of one trixel during one day. It has a <i>part</i> for each
 * set of a partner's classes that a job has asked for. Immutable.
 *
 * @param cells all the driving cells, whether or not they passed
 * @param unmatched how many of those had no partner, by join
 * @param census from {@link BoxCensus}
 * @param bounds of the value that {@link ValueThresholds} may test
 * @param classes all that the partner may have, as {@link ClassCondition} numbers them; none if there is no such partner
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record DaySummary(long cells, long[] unmatched, byte[] census, BlockBounds bounds, BitSet classes, List<Part> parts) {
    /** Every job that uses the summary reads them all. */
    private static final int MAX_PARTS = 5;

    /** @param partial of the cells whose partners have these classes, with the boxes as its groups */
    record Part(BitSet classes, byte[] partial) {}

    /** The cells of some parts, less those of others. */
    record Combination(List<Part> added, List<Part> subtracted) {}

    static BlockBounds boundsOf(List<Patch> patches, Expression.Value value) {
        BlockBounds bounds = BlockBounds.EMPTY;
        for (Patch patch : patches) {
            bounds = bounds.span(patch.bounds(value.layer()));
        }
        return bounds;
    }

    /** With one more part, for which the oldest may have to go. */
    DaySummary with(BitSet passing, byte[] partial) {
        List<Part> kept = new ArrayList<>(parts.subList(parts.size() == MAX_PARTS ? 1 : 0, parts.size()));
        kept.add(new Part(among(passing), partial));
        return new DaySummary(cells, unmatched, census, bounds, classes, kept);
    }

    private BitSet among(BitSet passing) {
        BitSet present = (BitSet) classes.clone();
        present.and(passing);
        return present;
    }

    /** Finds a way to count each cell of these classes once, and no other. */
    Optional<Combination> combine(BitSet passing, boolean maySubtract) {
        BitSet wanted = among(passing);
        for (Part part : parts) {
            if (part.classes.equals(wanted)) {
                return Optional.of(new Combination(List.of(part), List.of()));
            }
        }
        List<Integer> signs = maySubtract ? List.of(0, 1, -1) : List.of(0, 1);
        return Lists.cartesianProduct(Collections.nCopies(parts.size(), signs)).stream()
                .filter(choice -> comesTo(choice, wanted))
                .findFirst()
                .map(choice -> new Combination(partsWith(choice, 1), partsWith(choice, -1)));
    }

    private boolean comesTo(List<Integer> signs, BitSet wanted) {
        for (int bit = classes.nextSetBit(0); bit >= 0; bit = classes.nextSetBit(bit + 1)) {
            int times = 0;
            for (int part = 0; part < parts.size(); part++) {
                times += parts.get(part).classes.get(bit) ? signs.get(part) : 0;
            }
            if (times != (wanted.get(bit) ? 1 : 0)) {
                return false;
            }
        }
        return true;
    }

    private List<Part> partsWith(List<Integer> signs, int sign) {
        return IntStream.range(0, parts.size())
                .filter(part -> signs.get(part) == sign)
                .mapToObj(parts::get)
                .toList();
    }

    byte[] toBytes() {
        WireWriter out = new WireWriter();
        out.writeUnsigned(cells);
        out.writeUnsigned(unmatched.length);
        Arrays.stream(unmatched).forEach(out::writeUnsigned);
        out.writeBytes(census);
        out.writeDouble(bounds.least());
        out.writeDouble(bounds.greatest());
        out.writeUnsigned(bounds.mayHaveZero() ? 1 : 0);
        out.writeBytes(classes.toByteArray());
        for (Part part : parts) {
            out.writeBytes(part.classes.toByteArray());
            out.writeBytes(part.partial);
        }
        return out.toBytes();
    }

    static DaySummary parse(byte[] bytes) {
        WireReader in = new WireReader(bytes);
        long cells = in.readUnsigned();
        long[] unmatched = new long[in.readLength()];
        Arrays.setAll(unmatched, _ -> in.readUnsigned());
        byte[] census = in.readBytes();
        var bounds = new BlockBounds((float) in.readDouble(), (float) in.readDouble(), true, in.readUnsigned() != 0);
        BitSet classes = BitSet.valueOf(in.readBytes());
        List<Part> parts = new ArrayList<>();
        while (!in.isAtEnd()) {
            parts.add(new Part(BitSet.valueOf(in.readBytes()), in.readBytes()));
        }
        return new DaySummary(cells, unmatched, census, bounds, classes, parts);
    }
}
