package org.trixel.formats.read.hdf5;

import io.jhdf.Utils;
import io.jhdf.object.message.SharedMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Finds what jHDF does not keep of the messages in an object's header. It walks the
 * blocks of the object header (section IV.A.1 of the HDF5 format), which jHDF has verified by then.
 */
final class HeaderMessages {
    private static final int TYPE_MESSAGE = 3;
    private static final int LAYOUT_MESSAGE = 8;
    private static final int CONTINUATION_MESSAGE = 16;
    private static final int PLAIN_EDGE_CHUNKS = 1;

    private HeaderMessages() {}

    /** Whether the chunks that overhang the dataset's edge skip every filter, without their masks saying so. */
    static boolean hasPlainEdgeChunks(HdfBackingStorage structure, long headerAddress) {
        // The flags of a layout message of version 4.
        return (find(LAYOUT_MESSAGE, structure, headerAddress).get(2) & PLAIN_EDGE_CHUNKS) != 0;
    }

    /** Of the header of the named type that a dataset refers to, in place of describing its own. */
    static long addressOfNamedType(HdfBackingStorage structure, long headerAddress) {
        return new SharedMessage(find(TYPE_MESSAGE, structure, headerAddress), structure.getSuperblock())
                .getObjectHeaderAddress();
    }

    private static ByteBuffer find(int wanted, HdfBackingStorage structure, long headerAddress) {
        return all(wanted, structure, headerAddress).stream()
                .findFirst()
                .orElseThrow(() -> UnreadableFile.damaged("a dataset has no type or no layout"));
    }

    /** Those of one type, each from the start of its body. */
    static List<ByteBuffer> all(int wanted, HdfBackingStorage structure, long headerAddress) {
        List<ByteBuffer> found = new ArrayList<>();
        ByteBuffer start = structure.readBufferFromAddress(headerAddress, 40);
        boolean isOld = start.get(0) == 1;
        int flags = start.get(5);
        int sizeAt = isOld ? 8 : 6 + ((flags & 0x20) != 0 ? 16 : 0) + ((flags & 0x10) != 0 ? 4 : 0);
        int sizeBytes = isOld ? 4 : 1 << (flags & 3);
        int size = Utils.readBytesAsUnsignedInt(start.position(sizeAt), sizeBytes);
        int prefix = isOld ? 8 : (flags & 0x04) != 0 ? 6 : 4;
        // A further block of the new kind lies between a signature and a checksum.
        int margin = isOld ? 0 : 4;

        Queue<ByteBuffer> blocks = new ArrayDeque<>();
        blocks.add(structure.readBufferFromAddress(headerAddress + (isOld ? 16 : sizeAt + sizeBytes), size));
        while (!blocks.isEmpty()) {
            ByteBuffer block = blocks.remove();
            for (int at = 0; at + prefix < block.limit(); ) {
                int type = isOld ? block.getShort(at) : block.get(at);
                if (type == wanted) {
                    found.add(block.position(at + prefix).slice().order(ByteOrder.LITTLE_ENDIAN));
                }
                if (type == CONTINUATION_MESSAGE) {
                    block.position(at + prefix);
                    long address = Utils.readBytesAsUnsignedLong(block, structure.getSizeOfOffsets());
                    int length = Utils.readBytesAsUnsignedInt(block, structure.getSizeOfLengths());
                    blocks.add(structure.readBufferFromAddress(address + margin, length - 2 * margin));
                }
                at += prefix + Short.toUnsignedInt(block.getShort(at + (isOld ? 2 : 1)));
            }
        }
        return found;
    }
}
