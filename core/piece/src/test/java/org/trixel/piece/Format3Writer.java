package org.trixel.piece;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.PieceFormat;

/** Lays a piece out as the earliest releases did, for the tests of their reader. Blocks are the same in both formats. */
public final class Format3Writer {
    private Format3Writer() {}

    public static byte[] rewrite(byte[] piece) {
        PieceBytes source = PieceBytes.of(piece);
        Map<PatchSteps, Integer> stepLists = new LinkedHashMap<>();
        ByteWriter entries = new ByteWriter(32);
        List<byte[]> parts = new ArrayList<>();
        PieceHeader.forEachPatch(source, (entry, steps) -> {
            List<byte[]> blocks = new ArrayList<>();
            for (int block = 0; block < entry.blockCount(); block++) {
                int start = entry.start(source, block);
                blocks.add(source.read(start, entry.end(source, block) - start));
            }
            ByteWriter shape = new ByteWriter(32);
            switch (entry.shape()) {
                case GridShape grid -> grid.write(shape);
                case PointShape points -> points.write(shape);
            }
            stepLists.putIfAbsent(steps, stepLists.size());
            LayoutByPatch.writeEntry(
                    EncodedPatch.of(entry.isOwned(), entry.shape(), steps, blocks),
                    shape.toByteArray(),
                    stepLists.getOrDefault(steps, 0),
                    entries);
            parts.addAll(blocks);
        });
        ByteWriter header = new ByteWriter(32);
        header.writeVarint(stepLists.size());
        stepLists.keySet().forEach(list -> list.write(header));
        header.write(entries.toByteArray());
        parts.addFirst(PieceHeader.withPrefix(PieceFormat.V3, header.toByteArray()));
        return Bytes.concat(parts.toArray(byte[][]::new));
    }
}
