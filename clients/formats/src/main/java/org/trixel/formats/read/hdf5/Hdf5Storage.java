package org.trixel.formats.read.hdf5;

import com.google.common.collect.Lists;
import io.jhdf.Constants;
import io.jhdf.ObjectHeader;
import io.jhdf.api.Dataset;
import io.jhdf.api.dataset.ContiguousDataset;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.dataset.chunked.ChunkedDatasetBase;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.EnumDataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.OrderedDataType;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import io.jhdf.object.message.FillValueMessage;
import io.jhdf.object.message.FillValueOldMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.formats.read.array.ArrayChunks;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.FlatChunks;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Gives access to the content of HDF5 datasets in each of the three storage layouts: compact (within the object
 * header), contiguous and chunked.
 */
record Hdf5Storage(HdfBackingStorage structure, FileBytes bytes) {

    FileArray.Content contentOf(Dataset dataset) {
        if (isOneString(dataset)) {
            return new FileArray.Text(() -> String.join("", (String[]) dataset.getDataFlat()));
        }
        if (isListOfStrings(dataset)) {
            return new FileArray.Labels(() -> labelsOf(dataset));
        }
        DataType stored =
                dataset.getDataType() instanceof EnumDataType labels ? labels.getBaseType() : dataset.getDataType();
        Optional<NumberType> type = NumberType.named(nameOf(stored));
        if (type.isEmpty() || dataset.getSize() == 0 && dataset.isScalar()) {
            return FileArray.Opaque.NOT_NUMBERS;
        }
        ByteOrder order = ((OrderedDataType) stored).getByteOrder();
        try {
            return new FileArray.Numbers(
                    type.get(),
                    order,
                    chunksOf((DatasetBase) dataset, type.get().bytes()));
        } catch (UnreadableFile e) {
            return new FileArray.Opaque(e.getMessage());
        }
    }

    /** NetCDF-4 keeps a string as one, or as a row of single characters. */
    private static boolean isOneString(Dataset dataset) {
        int[] shape = dataset.getDimensions();
        return isShortText(dataset)
                && (dataset.getSize() == 1
                        || (dataset.getDataType().getSize() == 1
                                && shape.length > 0
                                && dataset.getSize() == shape[shape.length - 1]));
    }

    private static boolean isListOfStrings(Dataset dataset) {
        int rank = dataset.getDimensions().length;
        return isShortText(dataset)
                && (rank == 1 || (rank == 2 && dataset.getDataType().getSize() == 1))
                && dataset.getSize() > 0;
    }

    private static boolean isShortText(Dataset dataset) {
        boolean isText = dataset.getDataType() instanceof StringData
                || (dataset.getDataType() instanceof VariableLength text && text.isVariableLengthString());
        return isText && dataset.getSizeInBytes() <= FileArray.MAX_TEXT_BYTES;
    }

    private static List<String> labelsOf(Dataset dataset) {
        List<String> parts = Arrays.asList((String[]) dataset.getDataFlat());
        return Lists.partition(parts, parts.size() / dataset.getDimensions()[0]).stream()
                .map(row -> String.join("", row))
                .toList();
    }

    /** Addresses count from the end of the user block. */
    long offsetOf(long address) {
        return address + structure.getUserBlockSize();
    }

    private ArrayChunks chunksOf(DatasetBase dataset, int numberBytes) {
        int[] shape = dataset.getDimensions();
        byte[] fill = fillOf(dataset.getHeader(), numberBytes);
        return switch (dataset) {
            case ChunkedDatasetBase chunked -> new Hdf5Chunks(this, chunked, fill);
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

    /** What the HDF5 library gives for numbers never written: the fill value in the header, or else zero. */
    private static byte[] fillOf(ObjectHeader header, int numberBytes) {
        return Stream.concat(
                        header.getMessagesOfType(FillValueMessage.class).stream()
                                .filter(FillValueMessage::isFillValueDefined)
                                .map(FillValueMessage::getFillValue),
                        header.getMessagesOfType(FillValueOldMessage.class).stream()
                                .map(FillValueOldMessage::getFillValue))
                .map(Hdf5Storage::bytesOf)
                .filter(fill -> fill.length == numberBytes)
                .findFirst()
                .orElse(new byte[numberBytes]);
    }

    private static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(buffer.position(), bytes);
        return bytes;
    }

    private record Unwritten(int[] shape, byte[] fill) implements ArrayChunks {
        @Override
        public byte @Nullable [] read(int[] index) {
            return null;
        }
    }
}
