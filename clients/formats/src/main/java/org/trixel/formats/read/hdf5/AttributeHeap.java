package org.trixel.formats.read.hdf5;

import com.google.common.math.LongMath;
import io.jhdf.Constants;
import io.jhdf.Utils;
import io.jhdf.btree.BTreeV2;
import io.jhdf.btree.record.HugeFractalHeapObjectUnfilteredRecord;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.storage.HdfBackingStorage;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Finds attribute messages in a fractal heap (section III.G of the HDF5 format), where an object keeps them if it has
 * more than eight. This stands in for jHDF 0.13's {@code FractalHeap}, which stops at the first block that was never
 * allocated, does not descend into indirect blocks, and fails if two attributes are over 4 KiB.
 *
 * <p>The heap's blocks form a doubling table: rows of equally many blocks, which double in size from the third row on.
 * A block that is too large to be direct, that is to hold messages, is a smaller table of the same kind.
 */
final class AttributeHeap {
    private static final int SIGNATURE_AND_VERSION_BYTES = 5;
    private static final int CHECKSUM_BYTES = 4;
    private static final int MANAGED_OBJECT = 0;
    private static final int HUGE_OBJECT = 0x10;
    private static final int BLOCKS_HAVE_CHECKSUMS = 2;

    private final HdfBackingStorage storage;
    private final int addressBytes;
    private final boolean hasChecksums;
    private final long hugeIndexAddress;
    private final int tableWidth;
    private final long firstBlockBytes;
    private final long maxDirectBytes;
    private final int offsetBytes;
    private final long rootAddress;
    private final int rootRows;
    private final Map<Long, ByteBuffer> directBlocks = new HashMap<>();
    private final Map<Long, HugeFractalHeapObjectUnfilteredRecord> hugeObjects = new HashMap<>();

    AttributeHeap(HdfBackingStorage storage, long address) {
        this.storage = storage;
        addressBytes = storage.getSizeOfOffsets();
        int lengthBytes = storage.getSizeOfLengths();
        ByteBuffer header = readChecked(address, 22 + 12 * lengthBytes + 3 * addressBytes);
        hasChecksums = (header.get(9) & BLOCKS_HAVE_CHECKSUMS) != 0;
        hugeIndexAddress = Utils.readBytesAsUnsignedLong(header.position(14 + lengthBytes), addressBytes);
        tableWidth = Utils.readBytesAsUnsignedInt(header.position(14 + 10 * lengthBytes + 2 * addressBytes), 2);
        firstBlockBytes = Utils.readBytesAsUnsignedLong(header, lengthBytes);
        maxDirectBytes = Utils.readBytesAsUnsignedLong(header, lengthBytes);
        offsetBytes = Math.ceilDiv(Utils.readBytesAsUnsignedInt(header, 2), Byte.SIZE);
        rootAddress = Utils.readBytesAsUnsignedLong(header.position(header.position() + 2), addressBytes);
        rootRows = Utils.readBytesAsUnsignedInt(header, 2);
    }

    /** @param id as the index of names gives it */
    ByteBuffer message(ByteBuffer id) {
        int kind = id.get();
        if (kind == HUGE_OBJECT) {
            return hugeObject(Utils.readBytesAsUnsignedLong(id, id.remaining()));
        }
        if (kind != MANAGED_OBJECT) {
            throw UnreadableFile.damaged("an attribute has an unknown kind of id");
        }
        long offset = Utils.readBytesAsUnsignedLong(id, offsetBytes);
        int length = Utils.readBytesAsUnsignedInt(id, id.remaining());
        return rootRows == 0
                ? inDirectBlock(rootAddress, firstBlockBytes, offset, length)
                : inTable(rootAddress, rootRows, offset, length);
    }

    private ByteBuffer inTable(long address, int rows, long offset, int length) {
        long firstRowBytes = tableWidth * firstBlockBytes;
        int row = offset < firstRowBytes ? 0 : 1 + LongMath.log2(offset / firstRowBytes, RoundingMode.FLOOR);
        long blockBytes = firstBlockBytes << Math.max(0, row - 1);
        int column = (int) (offset / blockBytes % tableWidth);

        ByteBuffer table = readChecked(address, blockPrefixBytes() + rows * tableWidth * addressBytes);
        table.position(blockPrefixBytes() + (row * tableWidth + column) * addressBytes);
        long child = Utils.readBytesAsUnsignedLong(table, addressBytes);
        if (child == Constants.UNDEFINED_ADDRESS) {
            throw UnreadableFile.damaged("an attribute lies in a block that was never written");
        }
        if (blockBytes <= maxDirectBytes) {
            return inDirectBlock(child, blockBytes, offset % blockBytes, length);
        }
        int childRows = 1 + LongMath.log2(blockBytes / firstRowBytes, RoundingMode.FLOOR);
        return inTable(child, childRows, offset % blockBytes, length);
    }

    private ByteBuffer inDirectBlock(long address, long blockBytes, long offset, int length) {
        return directBlocks
                .computeIfAbsent(address, _ -> readDirectBlock(address, Math.toIntExact(blockBytes)))
                .slice(Math.toIntExact(offset), length)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Its checksum follows its prefix, and covers the whole block with zeros in that place. */
    private ByteBuffer readDirectBlock(long address, int bytes) {
        ByteBuffer block = storage.readBufferFromAddress(address, bytes);
        int stored = block.getInt(blockPrefixBytes());
        if (hasChecksums && stored != ChecksumUtils.checksum(block.putInt(blockPrefixBytes(), 0))) {
            throw UnreadableFile.damaged("a block of attributes fails its checksum");
        }
        return block;
    }

    private ByteBuffer hugeObject(long id) {
        if (hugeObjects.isEmpty()) {
            new BTreeV2<HugeFractalHeapObjectUnfilteredRecord>(storage, hugeIndexAddress)
                    .getRecords()
                    .forEach(object -> hugeObjects.put(object.getId(), object));
        }
        HugeFractalHeapObjectUnfilteredRecord object = hugeObjects.get(id);
        if (object == null) {
            throw UnreadableFile.damaged("a long attribute is not in its index");
        }
        return storage.readBufferFromAddress(object.getAddress(), Math.toIntExact(object.getLength()));
    }

    private ByteBuffer readChecked(long address, int bytesBeforeChecksum) {
        ByteBuffer bytes = storage.readBufferFromAddress(address, bytesBeforeChecksum + CHECKSUM_BYTES);
        ChecksumUtils.validateChecksum(bytes);
        return bytes.limit(bytesBeforeChecksum);
    }

    /** Every block begins with its signature, its version, the heap's address and its own offset in the heap. */
    private int blockPrefixBytes() {
        return SIGNATURE_AND_VERSION_BYTES + addressBytes + offsetBytes;
    }
}
