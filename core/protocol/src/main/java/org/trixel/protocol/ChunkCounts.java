package org.trixel.protocol;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import org.trixel.protocol.v1.ChunkDone;

/** Adds up what the parts of a job have counted. */
public final class ChunkCounts {
    private ChunkCounts() {}

    public static void add(ChunkDone.Builder total, ChunkDone part) {
        total.setCellsScanned(total.getCellsScanned() + part.getCellsScanned());
        part.getUnmatchedMap()
                .forEach((alias, cells) -> total.putUnmatched(alias, total.getUnmatchedOrDefault(alias, 0) + cells));
        addRegions(total, regionsOf(part.getOccupiedRegions()));
    }

    public static void addRegions(ChunkDone.Builder total, BitSet occupied) {
        BitSet union = regionsOf(total.getOccupiedRegions());
        union.or(occupied);
        total.setOccupiedRegions(ByteString.copyFrom(union.toByteArray()));
    }

    public static BitSet regionsOf(ByteString bits) {
        return BitSet.valueOf(bits.asReadOnlyByteBuffer());
    }
}
