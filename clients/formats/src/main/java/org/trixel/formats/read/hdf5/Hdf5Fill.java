package org.trixel.formats.read.hdf5;

import io.jhdf.ObjectHeader;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.message.FillValueMessage;
import io.jhdf.object.message.FillValueOldMessage;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.NumberType;
import org.trixel.formats.read.array.UnreadableFile;

/** The stored number that stands for those of a dataset that were never written. */
record Hdf5Fill(DatasetBase dataset, ArrayAttributes attributes, NumberType type, ByteOrder order) {
    private static final int NEVER_FILLED = 1;

    /** Within its extent, the library gives the header's fill value or else zero, unless filling was turned off. */
    byte[] ofUnwritten() {
        return isFilled(dataset) ? declared(dataset, type.bytes()).orElse(new byte[type.bytes()]) : ofAbsent();
    }

    /** The same for a string, which is empty if filling was turned off. */
    static byte[] ofUnwrittenText(DatasetBase dataset, int bytes) {
        return declared(dataset, bytes).filter(_ -> isFilled(dataset)).orElse(new byte[bytes]);
    }

    /** Where the dataset has no number at all, as in the records beyond its extent. */
    byte[] ofAbsent() {
        if (type.isFloat()) {
            return type.encode(Double.NaN, order);
        }
        return Stream.of("_FillValue", "missing_value")
                .flatMap(name -> attributes.numbers(name).stream())
                .filter(mark -> mark.doubleValue() >= -Math.scalb(1.0, 8 * type.bytes() - 1)
                        && (mark instanceof Long && type.bytes() == Long.BYTES
                                || mark.doubleValue() < Math.scalb(1.0, 8 * type.bytes())))
                .map(mark -> type.encode(mark.longValue(), order))
                .findFirst()
                .or(() -> declared(dataset, type.bytes()).filter(_ -> isFilled(dataset)))
                .orElseThrow(() -> new UnreadableFile(
                        "part of %s was never written, and it has no number that means missing. Give it a"
                                + " missing_value, or leave it out with --variables",
                        dataset.getPath()));
    }

    /** Whether it holds signed integers with the fill that NetCDF's library gives them, which nobody else would choose. */
    static boolean isNetcdfDefault(DatasetBase dataset) {
        return dataset.getDataType() instanceof FixedPoint integers
                && integers.isSigned()
                && NumberType.named("int" + Byte.SIZE * integers.getSize())
                        .flatMap(type -> declared(dataset, type.bytes())
                                .filter(fill -> Arrays.equals(
                                        fill, type.encode(type.netcdfIntegerFill(), integers.getByteOrder()))))
                        .isPresent();
    }

    private static boolean isFilled(DatasetBase dataset) {
        return dataset.getHeader().getMessagesOfType(FillValueMessage.class).stream()
                .noneMatch(fill -> fill.getFillValueWriteTime() == NEVER_FILLED);
    }

    private static Optional<byte[]> declared(DatasetBase dataset, int bytes) {
        ObjectHeader header = dataset.getHeader();
        return Stream.concat(
                        header.getMessagesOfType(FillValueMessage.class).stream()
                                .filter(FillValueMessage::isFillValueDefined)
                                .map(FillValueMessage::getFillValue),
                        header.getMessagesOfType(FillValueOldMessage.class).stream()
                                .map(FillValueOldMessage::getFillValue))
                .map(Hdf5Storage::bytesOf)
                .filter(fill -> fill.length == bytes)
                .findFirst();
    }
}
