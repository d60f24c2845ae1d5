package org.trixel.compute.quantile;

import org.jspecify.annotations.Nullable;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;

/**
 * The request that a merger sends to the scans for one pass of the quantiles' radix selection. The first pass is
 * serialised as no bytes at all, and looks at every value of every group. A later pass is for quantiles alone, and
 * names the groups that are still open, each with the {@link KeyRange} to look in.
 *
 * @param pass counted from 0
 * @param keys the open groups; none in the first pass
 * @param keyRanges for each of the job's quantiles and each open group, where to look; null if that quantile is known
 */
public record QuantileQuery(int pass, long[] keys, @Nullable KeyRange[][] keyRanges) {
    public static final QuantileQuery FIRST = new QuantileQuery(0, new long[0], new KeyRange[0][]);

    /** How much a query grows when it is parsed: a key range of a few bytes becomes an object. */
    public static final long BYTES_PER_WIRE_BYTE = 8;

    /**
     * The histograms of a scan or a merger take at most this, unless they would then be too coarse to make progress.
     */
    private static final long HISTOGRAM_BYTES = 32 << 20;

    private static final int MIN_BUCKETS = 16;
    private static final int MAX_BUCKETS = 16_384;

    public boolean isFirst() {
        return pass == 0;
    }

    /**
     * A histogram's share of the memory. Every pass settles at least {@code log2(limit) - 1} bits, or a whole digit.
     */
    public int bucketLimit(int groupsOfChunk, int quantiles) {
        long histograms = Math.max(1, (long) quantiles * (isFirst() ? groupsOfChunk : keys.length));
        long share = HISTOGRAM_BYTES / KeyHistogram.BYTES_PER_SLOT / histograms;
        return Integer.highestOneBit(Math.clamp(share, MIN_BUCKETS, MAX_BUCKETS));
    }

    /** The most that a merger's quantiles take in any pass. */
    public static long bytesNeeded(int groupsOfChunk, int quantiles) {
        long histograms = (long) groupsOfChunk * quantiles;
        long finest = Math.min(histograms * MAX_BUCKETS * KeyHistogram.BYTES_PER_SLOT, HISTOGRAM_BYTES);
        return Math.max(finest, histograms * MIN_BUCKETS * KeyHistogram.BYTES_PER_SLOT)
                + KeyHistogram.HEADER_BYTES * histograms;
    }

    public byte[] toBytes() {
        if (isFirst()) {
            return new byte[0];
        }
        WireWriter out = new WireWriter();
        out.writeUnsigned(pass);
        out.writeUnsigned(keys.length);
        for (int group = 0; group < keys.length; group++) {
            out.writeUnsigned(keys[group]);
            for (KeyRange[] ofQuantile : keyRanges) {
                KeyRange keyRange = ofQuantile[group];
                out.writeUnsigned(keyRange == null ? 0 : keyRange.bits());
                if (keyRange != null) {
                    out.writeSigned(keyRange.floor() >> keyRange.bits());
                }
            }
        }
        return out.toBytes();
    }

    public static QuantileQuery parse(byte[] bytes, int quantiles) {
        if (bytes.length == 0) {
            return FIRST;
        }
        WireReader in = new WireReader(bytes);
        long pass = in.readUnsigned();
        in.require(pass > 0 && pass <= Long.SIZE);
        long[] keys = new long[in.readLength()];
        KeyRange[][] keyRanges = new KeyRange[quantiles][keys.length];
        for (int group = 0; group < keys.length; group++) {
            keys[group] = in.readUnsigned();
            for (KeyRange[] ofQuantile : keyRanges) {
                long bits = in.readUnsigned();
                in.require(bits >= 0 && bits < Long.SIZE);
                ofQuantile[group] = bits == 0 ? null : new KeyRange(in.readSigned() << bits, (int) bits);
            }
        }
        in.require(in.isAtEnd());
        return new QuantileQuery((int) pass, keys, keyRanges);
    }
}
