package org.trixel.formats.read.hdf5;

import com.google.common.math.IntMath;
import io.jhdf.Constants;
import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.DatasetInfo;
import io.jhdf.dataset.chunked.indexing.ChunkImpl;
import io.jhdf.storage.HdfBackingStorage;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Reads the two chunk indices that list chunks by serial number: the fixed array and the extensible array (appendix C of
 * the HDF5 format). jHDF's own readers fail where a block or a page of either was never written. An instance reads one
 * index.
 */
final class ChunkArrays {
    /** A signature, a version, and whether the chunks are filtered. */
    private static final int PREFIX_BYTES = 6;

    private static final int CHECKSUM_BYTES = 4;
    private static final int MASK_BYTES = 4;

    private final HdfBackingStorage structure;
    private final DatasetInfo numbering;
    private final int addressBytes;
    private final int lengthBytes;
    private final List<Chunk> chunks = new ArrayList<>();
    private int entryBytes;
    private int pageEntries;

    ChunkArrays(HdfBackingStorage structure, DatasetInfo numbering) {
        this.structure = structure;
        this.numbering = numbering;
        addressBytes = structure.getSizeOfOffsets();
        lengthBytes = structure.getSizeOfLengths();
    }

    List<Chunk> readFixed(long address) {
        ByteBuffer header = readChecked(address, PREFIX_BYTES + 2L + lengthBytes + addressBytes)
                .position(PREFIX_BYTES);
        entryBytes = Byte.toUnsignedInt(header.get());
        pageEntries = IntMath.checkedPow(2, header.get());
        long entries = Utils.readBytesAsUnsignedLong(header, lengthBytes);
        long block = nextAddress(header);
        if (block != Constants.UNDEFINED_ADDRESS) {
            int prefix = PREFIX_BYTES + addressBytes;
            int bitmapBytes = Math.ceilDiv(pagesOf(entries), Byte.SIZE);
            ByteBuffer start = structure.readBufferFromAddress(block, prefix + bitmapBytes);
            addDataBlock(block, prefix + bitmapBytes, 0, entries, page -> isSet(start, prefix, page));
        }
        return chunks;
    }

    /**
     * The first few entries lie in the index block. The rest lie in rows of data blocks, which by turns double in size
     * and in number. The index block points to the blocks of the first rows, and to a secondary block for each later one.
     */
    List<Chunk> readExtensible(long address) {
        ByteBuffer header = readChecked(address, PREFIX_BYTES + 6L + 6L * lengthBytes + addressBytes)
                .position(PREFIX_BYTES);
        entryBytes = Byte.toUnsignedInt(header.get());
        int serialBits = Byte.toUnsignedInt(header.get());
        int firstEntries = Byte.toUnsignedInt(header.get());
        int minBlockEntries = Byte.toUnsignedInt(header.get());
        int minPointers = Byte.toUnsignedInt(header.get());
        pageEntries = IntMath.checkedPow(2, header.get());
        long indexAddress = nextAddress(header.position(header.position() + 6 * lengthBytes));
        if (indexAddress == Constants.UNDEFINED_ADDRESS) {
            return chunks;
        }
        int rows = 1 + serialBits - IntMath.log2(minBlockEntries, RoundingMode.UNNECESSARY);
        int directRows = 2 * IntMath.log2(minPointers, RoundingMode.UNNECESSARY);
        long pointers = 2L * (minPointers - 1) + rows - directRows;
        int prefix = PREFIX_BYTES + addressBytes;
        ByteBuffer index = readChecked(
                        indexAddress, prefix + (long) firstEntries * entryBytes + pointers * addressBytes)
                .position(prefix);
        addEntries(index, 0, firstEntries);

        int blockPrefix = prefix + Math.ceilDiv(serialBits, Byte.SIZE);
        long serial = firstEntries;
        for (int row = 0; row < rows; row++) {
            long blocks = 1L << (row / 2);
            long entries = (long) minBlockEntries << ((row + 1) / 2);
            if (row < directRows) {
                addRow(index, blockPrefix, serial, blocks, entries);
            } else {
                addSecondaryBlock(nextAddress(index), blockPrefix, serial, blocks, entries);
            }
            serial += blocks * entries;
        }
        return chunks;
    }

    private void addSecondaryBlock(long address, int prefix, long serial, long blocks, long entries) {
        if (address != Constants.UNDEFINED_ADDRESS) {
            int pointersAt = Math.toIntExact(prefix + blocks * Math.ceilDiv(pagesOf(entries), Byte.SIZE));
            ByteBuffer secondary = readChecked(address, pointersAt + blocks * addressBytes);
            addRow(secondary.position(pointersAt), prefix, serial, blocks, entries);
        }
    }

    /** @param parent is at the row's pointers. If its blocks have pages, a bit for each page follows the prefix. */
    private void addRow(ByteBuffer parent, int prefix, long serial, long blocks, long entries) {
        for (int block = 0; block < blocks; block++) {
            long address = nextAddress(parent);
            int firstPage = block * pagesOf(entries);
            if (address != Constants.UNDEFINED_ADDRESS) {
                addDataBlock(
                        address,
                        prefix,
                        serial + block * entries,
                        entries,
                        page -> isSet(parent, prefix, firstPage + page));
            }
        }
    }

    /** A large block is followed by its entries in pages, and those that were never written hold anything. */
    private void addDataBlock(long address, int prefix, long serial, long entries, IntPredicate isWritten) {
        int pages = pagesOf(entries);
        ByteBuffer block = readChecked(address, prefix + (pages == 0 ? entries * entryBytes : 0));
        if (pages == 0) {
            addEntries(block.position(prefix), serial, entries);
        }
        long pageBytes = (long) pageEntries * entryBytes + CHECKSUM_BYTES;
        for (int page = 0; page < pages; page++) {
            if (isWritten.test(page)) {
                long before = (long) page * pageEntries;
                long count = Math.min(pageEntries, entries - before);
                long pageAddress = address + prefix + CHECKSUM_BYTES + page * pageBytes;
                addEntries(readChecked(pageAddress, count * entryBytes), serial + before, count);
            }
        }
    }

    /** An entry is an address; for a filtered chunk, its size and the mask of skipped filters follow. */
    private void addEntries(ByteBuffer entries, long firstSerial, long count) {
        for (long serial = firstSerial; serial < firstSerial + count; serial++) {
            long address = nextAddress(entries);
            long size = numbering.getChunkSizeInBytes();
            byte[] mask = new byte[MASK_BYTES];
            if (entryBytes > addressBytes) {
                size = Utils.readBytesAsUnsignedLong(entries, entryBytes - addressBytes - MASK_BYTES);
                entries.get(mask);
            }
            if (address != Constants.UNDEFINED_ADDRESS) {
                chunks.add(new ChunkImpl(address, Math.toIntExact(size), originOf(serial), BitSet.valueOf(mask)));
            }
        }
    }

    private long[] originOf(long serial) {
        int[] shape = numbering.getChunkDimensions();
        long[] origin = new long[shape.length];
        long rest = serial;
        for (int axis = shape.length - 1; axis > 0; axis--) {
            long across = Math.ceilDiv(numbering.getDatasetDimensions()[axis], (long) shape[axis]);
            origin[axis] = rest % across * shape[axis];
            rest /= across;
        }
        origin[0] = rest * shape[0];
        return origin;
    }

    /** None, if the block holds its entries itself. */
    private int pagesOf(long entries) {
        return entries > pageEntries ? Math.toIntExact(Math.ceilDiv(entries, pageEntries)) : 0;
    }

    private static boolean isSet(ByteBuffer block, int bitmapAt, int bit) {
        return (block.get(bitmapAt + bit / Byte.SIZE) & (0x80 >> (bit % Byte.SIZE))) != 0;
    }

    /** The undefined address has every bit set, however wide addresses are. */
    private long nextAddress(ByteBuffer bytes) {
        long address = 0;
        for (int place = 0; place < addressBytes; place++) {
            address |= Byte.toUnsignedLong(bytes.get()) << (Byte.SIZE * place);
        }
        return address == -1L >>> (Long.SIZE - Byte.SIZE * addressBytes) ? Constants.UNDEFINED_ADDRESS : address;
    }

    private ByteBuffer readChecked(long address, long bytesBeforeChecksum) {
        ByteBuffer bytes =
                structure.readBufferFromAddress(address, Math.toIntExact(bytesBeforeChecksum + CHECKSUM_BYTES));
        ChecksumUtils.validateChecksum(bytes);
        return bytes.rewind();
    }
}
