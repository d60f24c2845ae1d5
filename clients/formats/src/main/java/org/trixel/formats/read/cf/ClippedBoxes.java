package org.trixel.formats.read.cf;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.ChunkCache;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.NumberType;
import org.trixel.model.cells.LayerValues;

/**
 * A job's result by {@code degrees} labels each box with its nominal centre, even the last, which the antimeridian or the
 * pole may cut off short of that. As a cell, such a box lies in the middle of its bounds.
 */
final class ClippedBoxes {
    private ClippedBoxes() {}

    static ArrayFile restate(ArrayFile file, ChunkCache cache) throws IOException {
        if (!file.globalAttributes().text("source").equals("Trixel")) {
            return file;
        }
        var directory = new ArrayDirectory(file.arrays());
        var arrays = new ArrayList<FileArray>();
        for (FileArray array : file.arrays()) {
            Optional<FileArray> bounds = directory
                    .seenFrom(array, array.attributes().text("bounds"))
                    .filter(_ -> array.isAxis() && List.of("lat", "lon").contains(array.name()));
            arrays.add(bounds.isEmpty() ? array : centred(array, bounds.get(), cache));
        }
        return new ArrayFile(file.format(), arrays, file.groupAttributes(), file.resource());
    }

    private static FileArray centred(FileArray axis, FileArray bounds, ChunkCache cache) throws IOException {
        double[] ends = SpaceBounds.read(bounds, axis, List.of(), cache).orElse(new double[0]);
        LayerValues centres = PlaneReader.readAll(axis, ArrayPlane.oneColumn(axis.dimensions()), cache);
        ByteBuffer bytes = ByteBuffer.allocate(ends.length / 2 * Double.BYTES);
        boolean hasMoved = false;
        for (int line = 0; line < ends.length / 2; line++) {
            double end = ends[2 * line + 1];
            boolean isClipped =
                    centres.value(line) > end && (axis.name().equals("lat") ? end == 90 : end == 180 || end == 540);
            bytes.putDouble(isClipped ? (ends[2 * line] + end) / 2 : centres.value(line));
            hasMoved |= isClipped;
        }
        var numbers =
                new FileArray.Numbers(NumberType.FLOAT64, bytes.order(), ArrayChunks.of(axis.shape(), bytes.array()));
        return hasMoved
                ? new FileArray(axis.group(), axis.name(), axis.dimensions(), axis.attributes(), numbers)
                : axis;
    }
}
