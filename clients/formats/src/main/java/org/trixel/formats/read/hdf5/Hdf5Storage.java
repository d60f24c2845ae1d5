package org.trixel.formats.read.hdf5;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import io.jhdf.Constants;
import io.jhdf.ObjectHeader;
import io.jhdf.Utils;
import io.jhdf.api.Dataset;
import io.jhdf.api.dataset.ContiguousDataset;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.EnumDataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.OrderedDataType;
import io.jhdf.object.message.DataTypeMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.FlatChunks;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.StridedView;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Gives access to the content of HDF5 datasets in each of the three storage layouts: compact (within the object
 * header), contiguous and chunked.
 */
record Hdf5Storage(HdfBackingStorage structure, FileBytes bytes) {

    /** @param lengths those of its dimensions, which may be longer than the dataset if they are unlimited */
    FileArray.Content contentOf(Dataset dataset, ArrayAttributes attributes, int[] lengths) {
        DataType own = typeOf((DatasetBase) dataset);
        if (isOneString(dataset, own)) {
            return new FileArray.Text(() -> joined(stringsOf(dataset)));
        }
        if (isListOfStrings(dataset, own)) {
            return new FileArray.Labels(() -> labelsOf(dataset));
        }
        DataType stored = own instanceof EnumDataType labels ? labels.getBaseType() : own;
        Optional<NumberType> type = NumberType.named(nameOf(stored));
        if (type.isEmpty() || dataset.getSize() == 0 && dataset.isScalar()) {
            return FileArray.Opaque.NOT_NUMBERS;
        }
        ByteOrder order = ((OrderedDataType) stored).getByteOrder();
        try {
            var fill = new Hdf5Fill((DatasetBase) dataset, attributes, type.get(), order);
            return new FileArray.Numbers(type.get(), order, chunksOf((DatasetBase) dataset, fill, lengths));
        } catch (UnreadableFile e) {
            return new FileArray.Opaque(e.getMessage());
        }
    }

    /** jHDF takes a dataset's reference to a named (committed) type for a type, and so finds no numbers or text in it. */
    DataType typeOf(DatasetBase dataset) {
        if (!dataset.getHeader().getMessageOfType(DataTypeMessage.class).isMessageShared()) {
            return dataset.getDataType();
        }
        return ObjectHeader.readObjectHeader(
                        structure, HeaderMessages.addressOfNamedType(structure, dataset.getAddress()))
                .getMessageOfType(DataTypeMessage.class)
                .getDataType();
    }

    /** NetCDF-4 keeps a string as one, or as a row of single characters. */
    private static boolean isOneString(Dataset dataset, DataType type) {
        int[] shape = dataset.getDimensions();
        return isShortText(dataset, type)
                && (dataset.getSize() == 1
                        || (type.getSize() == 1 && shape.length > 0 && dataset.getSize() == shape[shape.length - 1]));
    }

    private static boolean isListOfStrings(Dataset dataset, DataType type) {
        int rank = dataset.getDimensions().length;
        return isShortText(dataset, type) && (rank == 1 || (rank == 2 && type.getSize() == 1)) && dataset.getSize() > 0;
    }

    private static boolean isShortText(Dataset dataset, DataType type) {
        return Hdf5Text.isText(type) && dataset.getSize() * type.getSize() <= FileArray.MAX_TEXT_BYTES;
    }

    private List<String> labelsOf(Dataset dataset) {
        List<byte[]> parts = stringsOf(dataset);
        return Lists.partition(parts, parts.size() / dataset.getDimensions()[0]).stream()
                .map(Hdf5Storage::joined)
                .toList();
    }

    private static String joined(List<byte[]> parts) {
        return Hdf5Text.decode(Bytes.concat(parts.toArray(byte[][]::new)));
    }

    private List<byte[]> stringsOf(Dataset dataset) {
        DataType type = typeOf((DatasetBase) dataset);
        int count = Math.toIntExact(dataset.getSize());
        ByteBuffer stored = switch (dataset) {
            case ChunkedDatasetBase chunked -> wholeOf(chunked, type.getSize());
            case ContiguousDataset flat
            when flat.getDataAddress() == Constants.UNDEFINED_ADDRESS ->
                unwritten((DatasetBase) dataset, type.getSize(), count);
            case ContiguousDataset flat ->
                structure.readBufferFromAddress(flat.getDataAddress(), count * type.getSize());
            default -> ((DatasetBase) dataset).getDataBuffer();
        };
        return Hdf5Text.split(type, stored, count, structure);
    }

    private static ByteBuffer unwritten(DatasetBase dataset, int stringBytes, int count) {
        byte[] fill = Hdf5Fill.ofUnwrittenText(dataset, stringBytes);
        ByteBuffer all = ByteBuffer.allocate(count * stringBytes);
        while (all.hasRemaining()) {
            all.put(fill);
        }
        return all.flip();
    }

    private ByteBuffer wholeOf(ChunkedDatasetBase dataset, int stringBytes) {
        int[] extent = dataset.getDimensions();
        var chunks = new Hdf5Chunks(this, dataset, () -> Hdf5Fill.ofUnwrittenText(dataset, stringBytes));
        var all = StridedView.rowMajor(new byte[Math.toIntExact(dataset.getSize() * stringBytes)], extent, stringBytes);
        int[] across = new int[extent.length];
        Arrays.setAll(across, axis -> Math.ceilDiv(extent[axis], chunks.shape()[axis]));
        try {
            for (int serial = 0; serial < StridedView.count(across); serial++) {
                int[] index = Utils.linearIndexToDimensionIndex(serial, across);
                int[] origin = new int[extent.length];
                Arrays.setAll(origin, axis -> index[axis] * chunks.shape()[axis]);
                chunks.copy(index, all.from(origin));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteBuffer.wrap(all.bytes());
    }

    /** Addresses count from the end of the user block. */
    long offsetOf(long address) {
        return address + structure.getUserBlockSize();
    }

    private ArrayChunks chunksOf(DatasetBase dataset, Hdf5Fill fill, int[] lengths) {
        int[] shape = dataset.getDimensions();
        int numberBytes = fill.type().bytes();
        return switch (dataset) {
            case ChunkedDatasetBase chunked -> {
                var chunks = new Hdf5Chunks(this, chunked, fill::ofUnwritten);
                yield Arrays.equals(shape, lengths) ? chunks : new PaddedChunks(chunks, fill::ofAbsent);
            }
            case ContiguousDataset flat
            when flat.getDataAddress() == Constants.UNDEFINED_ADDRESS ->
                new Unwritten(
                        Arrays.stream(shape)
                                .map(length -> Math.clamp(length, 1, 16))
                                .toArray(),
                        fill);
            case ContiguousDataset flat ->
                new FlatChunks(bytes, offsetOf(flat.getDataAddress()), shape, numberBytes, 0);
            default -> ArrayChunks.of(shape, bytesOf(dataset.getDataBuffer()));
        };
    }

    /** Numbers with padding or unusual precision get no name. */
    private static String nameOf(DataType type) {
        int bits = 8 * type.getSize();
        return switch (type) {
            case FixedPoint fixed when fixed.getBitPrecision() == bits -> (fixed.isSigned() ? "int" : "uint") + bits;
            case FloatingPoint real when isIeee(bits, real) -> "float" + bits;
            default -> "";
        };
    }

    private static boolean isIeee(int bits, FloatingPoint type) {
        int mantissaBits = type.getMantissaSize();
        return type.getBitPrecision() == bits && mantissaBits == (bits == 16 ? 10 : bits == 32 ? 23 : 52);
    }

    static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }

    private record Unwritten(int[] shape, Hdf5Fill unwritten) implements ArrayChunks {
        @Override
        public byte[] fill() {
            return unwritten.ofUnwritten();
        }

        @Override
        public byte @Nullable [] read(int[] index) {
            return null;
        }
    }
}
