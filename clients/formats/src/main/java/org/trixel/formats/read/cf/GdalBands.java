package org.trixel.formats.read.cf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.FileArray;

/** The arrays {@code Band1}, {@code Band2} and so on, in which older GDAL keeps a raster's bands, as one array. */
record GdalBands(List<FileArray> bands) implements ArrayChunks {
    static final String NAME = "Band";

    /** Those beside the first that are stored and described just as it is, up to the first that is not. */
    static GdalBands from(FileArray first, List<FileArray> arrays) {
        var byPath = new HashMap<String, FileArray>();
        arrays.forEach(array -> byPath.put(array.group() + array.name(), array));
        var bands = new ArrayList<FileArray>();
        for (FileArray next = first;
                next != null && areAlike(first, next);
                next = byPath.get(first.group() + NAME + (bands.size() + 1))) {
            bands.add(next);
        }
        return new GdalBands(bands);
    }

    FileArray stacked(String name) {
        FileArray first = bands.getFirst();
        return new FileArray(
                first.group(),
                name,
                Stream.concat(Stream.of(ArrayDimension.named(NAME, bands.size())), first.dimensions().stream())
                        .toList(),
                first.attributes(),
                new FileArray.Numbers(first.numbers().type(), first.numbers().order(), this));
    }

    @Override
    public int[] shape() {
        return IntStream.concat(
                        IntStream.of(1),
                        IntStream.of(bands.getFirst().numbers().chunks().shape()))
                .toArray();
    }

    @Override
    public byte @Nullable [] read(int[] index) throws IOException {
        return bands.get(index[0]).numbers().chunks().read(Arrays.copyOfRange(index, 1, index.length));
    }

    @Override
    public byte[] fill() {
        return bands.getFirst().numbers().chunks().fill();
    }

    private static boolean areAlike(FileArray first, FileArray other) {
        return first.content() instanceof FileArray.Numbers one
                && other.content() instanceof FileArray.Numbers two
                && one.type() == two.type()
                && one.order().equals(two.order())
                && Arrays.equals(one.chunks().shape(), two.chunks().shape())
                && Arrays.equals(one.chunks().fill(), two.chunks().fill())
                && first.dimensions().equals(other.dimensions())
                && first.attributes()
                        .without("COLOR_INTERPRETATION")
                        .equals(other.attributes().without("COLOR_INTERPRETATION"));
    }
}
