package org.trixel.formats.read.grib;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Set;
import jj2000.j2k.util.FacilityManager;
import jj2000.j2k.util.StreamMsgLogger;
import org.trixel.formats.read.array.UnreadableFile;
import ucar.nc2.grib.grib2.Grib2DataReader2;
import ucar.nc2.grib.grib2.Grib2Drs;
import ucar.nc2.grib.grib2.Grib2SectionBitMap;
import ucar.nc2.grib.grib2.Grib2SectionData;
import ucar.nc2.grib.grib2.Grib2SectionDataRepresentation;
import ucar.unidata.io.RandomAccessFile;

/**
 * Unpacks a GRIB2 field's values, bit for bit as cfgrib does: scaled in float64, and then rounded to float32.
 * netCDF-Java would scale in float32, so it is asked only for the packed integers. Packings that it decodes wrongly are
 * left to ecCodes.
 */
record GribPackedValues(
        int points, Grib2SectionDataRepresentation packing, Grib2SectionBitMap bitmap, Grib2SectionData data) {
    private static final int SIMPLE = 0;
    private static final int COMPLEX = 2;
    private static final int DIFFERENCED = 3;
    private static final int JPEG_2000 = 40;
    private static final int NO_BITMAP = 255;

    /** The library holds the integers in float32, and in undoing differences it adds up to three times as much. */
    private static final int EXACT_BITS = 24;

    private static final int EXACT_DIFFERENCED_BITS = 22;

    /** The library reads only so many bits a point of a JPEG stream, and noisy fields take more than their depth. */
    private static final int UNLIMITED_RATE = 1 << 20;

    static {
        // The JPEG decoder would write to the standard streams.
        var nowhere = OutputStream.nullOutputStream();
        FacilityManager.registerMsgLogger(null, new StreamMsgLogger(nowhere, nowhere, 80));
    }

    /** As {@link GribField.Values} gives them. Empty if the library would not be exact. */
    Optional<byte[]> read(RandomAccessFile input) throws IOException {
        int template = packing.getDataTemplate();
        if (!Set.of(SIMPLE, COMPLEX, DIFFERENCED, JPEG_2000).contains(template) || !isReadCorrectly(scaling(input))) {
            return Optional.empty();
        }
        Grib2Drs.Type0 scaling = scaling(input);
        // A field whose bitmap leaves no point has nothing packed, whatever number of bits it states.
        boolean isConstant = isEmpty()
                || (scaling instanceof Grib2Drs.Type2 groups ? groups.numberOfGroups == 0 : scaling.numberOfBits == 0);
        if (isConstant) {
            scaling.numberOfBits = 0;
        }
        if (template == SIMPLE
                && (long) packing.getDataPoints() * scaling.numberOfBits > 8 * (data.getMsgLength() - 5L)) {
            throw UnreadableFile.damaged("a field has too few bits");
        }
        double reference = scaling.referenceValue;
        double binary = Math.scalb(1.0, scaling.binaryScaleFactor);
        double decimal = isConstant ? 1 : powerOfTen(-scaling.decimalScaleFactor);
        scaling.referenceValue = 0;
        scaling.binaryScaleFactor = 0;
        scaling.decimalScaleFactor = 0;
        if (template == JPEG_2000 && !isConstant) {
            if (!isOneTile(input)) {
                return Optional.empty();
            }
            scaling.numberOfBits = UNLIMITED_RATE;
        }
        var reader = new Grib2DataReader2(
                isConstant ? SIMPLE : template,
                points,
                packing.getDataPoints(),
                0,
                points,
                data.getStartingPosition(),
                data.getMsgLength());
        float[] values = reader.getData(input, bitmap, scaling);
        if (!areExact(values, scaling)) {
            return Optional.empty();
        }
        for (int point = 0; point < values.length; point++) {
            values[point] = (float) ((values[point] * binary + reference) * decimal);
        }
        ByteBuffer bytes = ByteBuffer.allocate(values.length * Float.BYTES).order(FieldChunks.ORDER);
        bytes.asFloatBuffer().put(values);
        return Optional.of(bytes.array());
    }

    private boolean isEmpty() {
        return packing.getDataPoints() == 0 && bitmap.getBitMapIndicator() != NO_BITMAP;
    }

    private boolean isReadCorrectly(Grib2Drs.Type0 scaling) {
        boolean hasBitmap = bitmap.getBitMapIndicator() != NO_BITMAP;
        if (scaling.numberOfBits > EXACT_BITS || (hasBitmap && bitmap.getBitMapIndicator() != 0)) {
            return false;
        }
        return isEmpty()
                || switch (scaling) {
                    case Grib2Drs.Type2 groups
                    when groups.numberOfGroups < 0 || groups.numberOfGroups > points -> false;
                    case Grib2Drs.Type2 groups when groups.numberOfGroups == 0 -> !hasBitmap;
                    case Grib2Drs.Type3 groups ->
                        (groups.orderSpatial == 1 || groups.orderSpatial == 2)
                                && groups.descriptorSpatial > 0
                                && !(hasBitmap && groups.missingValueManagement != 0);
                    case Grib2Drs.Type2 groups ->
                        groups.missingValueManagement == 0 && groups.referenceGroupWidths == 0;
                    default -> true;
                };
    }

    /** The decoder would allocate whatever size the image claims, 8 bytes into its stream. */
    private boolean isOneTile(RandomAccessFile input) throws IOException {
        input.seek(data.getStartingPosition() + 5 + 8);
        int width = input.readInt();
        int height = input.readInt();
        if ((long) width * height != packing.getDataPoints() || packing.getDataPoints() > points) {
            throw UnreadableFile.damaged("a field's image has the wrong size");
        }
        // The size of its tiles follows that of its margins.
        input.skipBytes(8);
        return input.readInt() >= width && input.readInt() >= height;
    }

    /** Where its own checks fail, the library gives a field of NaN. */
    private boolean areExact(float[] integers, Grib2Drs.Type0 scaling) {
        int limit = 1 << (scaling instanceof Grib2Drs.Type3 ? EXACT_DIFFERENCED_BITS : EXACT_BITS);
        int present = 0;
        for (float integer : integers) {
            if (Math.abs(integer) >= limit) {
                return false;
            }
            present += Float.isNaN(integer) ? 0 : 1;
        }
        boolean marksMissing = scaling instanceof Grib2Drs.Type2 groups && groups.missingValueManagement != 0;
        if (!marksMissing && present != packing.getDataPoints()) {
            throw UnreadableFile.damaged(
                    "a field has %d values in place of %d".formatted(present, packing.getDataPoints()));
        }
        return true;
    }

    private Grib2Drs.Type0 scaling(RandomAccessFile input) throws IOException {
        return (Grib2Drs.Type0) packing.getDrs(input);
    }

    /** A digit at a time, as ecCodes does, which rounds differently from {@link Math#pow}. */
    private static double powerOfTen(int exponent) {
        double power = 1;
        for (int digit = 0; digit < Math.abs(exponent); digit++) {
            power = exponent < 0 ? power / 10 : power * 10;
        }
        return power;
    }
}
