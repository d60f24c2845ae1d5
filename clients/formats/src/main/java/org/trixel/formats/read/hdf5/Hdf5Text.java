package org.trixel.formats.read.hdf5;

import com.google.common.base.Utf8;
import io.jhdf.GlobalHeap;
import io.jhdf.Utils;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decodes HDF5's strings. jHDF goes by each one's flag, and so loses every letter but ASCII's, since NetCDF's library
 * writes UTF-8 and leaves the flag at ASCII.
 */
final class Hdf5Text {
    private Hdf5Text() {}

    static boolean isText(DataType type) {
        return type instanceof StringData || (type instanceof VariableLength text && text.isVariableLengthString());
    }

    /** Whether jHDF has failed to decode it. */
    static boolean hasLostLetters(String text) {
        return text.indexOf('\uFFFD') >= 0;
    }

    /** What is not UTF-8 is taken for Latin-1, in which different bytes at least stay different. */
    static String decode(byte[] bytes) {
        return new String(bytes, Utf8.isWellFormed(bytes) ? StandardCharsets.UTF_8 : StandardCharsets.ISO_8859_1);
    }

    /** The bytes of each string, without padding. A row of single characters must be joined before it is decoded. */
    static List<byte[]> split(DataType type, ByteBuffer stored, int count, HdfBackingStorage storage) {
        Map<Long, GlobalHeap> heaps = new HashMap<>();
        List<byte[]> strings = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            ByteBuffer element = stored.slice(stored.position() + index * type.getSize(), type.getSize())
                    .order(ByteOrder.LITTLE_ENDIAN);
            if (type instanceof StringData fixed) {
                element.limit(lengthOf(element, fixed.getPaddingType()));
            } else if (element.getInt() == 0) {
                element.limit(0);
            } else {
                // Its length is followed by the address of a heap, and its number there.
                long heap = Utils.readBytesAsUnsignedLong(element, storage.getSizeOfOffsets());
                element = heaps.computeIfAbsent(heap, _ -> new GlobalHeap(storage, heap))
                        .getObjectData(element.getInt());
            }
            byte[] bytes = new byte[element.remaining()];
            element.get(element.position(), bytes);
            strings.add(bytes);
        }
        return strings;
    }

    private static int lengthOf(ByteBuffer padded, StringData.PaddingType padding) {
        int length = 0;
        for (int index = 0; index < padded.limit(); index++) {
            if (padded.get(index) != (padding == StringData.PaddingType.SPACE_PADDED ? ' ' : 0)) {
                length = index + 1;
            } else if (padding == StringData.PaddingType.NULL_TERMINATED) {
                break;
            }
        }
        return length;
    }
}
