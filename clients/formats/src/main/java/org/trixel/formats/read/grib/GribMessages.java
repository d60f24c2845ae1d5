package org.trixel.formats.read.grib;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;
import ucar.nc2.grib.grib2.Grib2SectionBitMap;
import ucar.nc2.grib.grib2.Grib2SectionData;
import ucar.nc2.grib.grib2.Grib2SectionDataRepresentation;
import ucar.nc2.grib.grib2.Grib2SectionGridDefinition;
import ucar.nc2.grib.grib2.Grib2SectionIdentification;
import ucar.nc2.grib.grib2.Grib2SectionIndicator;
import ucar.nc2.grib.grib2.Grib2SectionProductDefinition;
import ucar.unidata.io.RandomAccessFile;

/**
 * Scans a GRIB2 file's messages and lists their fields, handing each section to netCDF-Java's parser for it. The
 * library's own scanner is not used, because it silently skips a corrupt or truncated message.
 */
final class GribMessages {
    private static final int INDICATOR_BYTES = 16;
    private static final int END_BYTES = 4;

    /** Messages may have a bulletin's heading, or padding, between them. */
    private static final int MAX_GAP = 512;

    /** Before the first message there may be a longer header, of text and padding only. */
    private static final int MAX_HEADER_BYTES = 1 << 16;

    /** The word, two reserved bytes or a length, the discipline, and the edition: a header may have the word alone. */
    private static final Pattern START = Pattern.compile("(?s)GRIB...[\\x01\\x02]");

    private static final Pattern BINARY = Pattern.compile("[\\x04-\\x08\\x0e-\\x1d\\xff]");

    private static final int ECMWF = 98;
    private static final int MARS_LABELS_END = 17;
    private static final int MAX_LABELS_END = 256;

    /** ECMWF's local definitions that go on with the time of an analysis, which changes within a series. */
    private static final Set<Integer> TIMED_DEFINITIONS = Set.of(11, 36);

    private static final int EARLIER_BITMAP = 254;
    private static final int CALENDAR_OFFSET = 23;
    private static final Set<Integer> MODEL_CALENDARS = Set.of(1, 2);

    /** Sections come in order, but a message may repeat them from the second, third or fourth on. */
    private static final Pattern SECTION_ORDER = Pattern.compile("12?34567(?:(?:2?3)?4567)*+");

    private final FileBytes bytes;
    private final RandomAccessFile input;
    private final EccodesFields eccodes;
    private final List<GribField> fields = new ArrayList<>();
    private boolean areAllPlain = true;

    private record Labels(String ofOrigin, String others) {
        static final Labels NONE = new Labels("", "");
    }

    GribMessages(FileBytes bytes, RandomAccessFile input, EccodesFields eccodes) {
        this.eccodes = eccodes;
        this.bytes = bytes;
        this.input = input;
    }

    /** The length of the text before the first message, or empty if no message follows such text. */
    static OptionalInt headerLength(FileBytes bytes) throws IOException {
        String head = new String(bytes.read(0, Math.min(MAX_HEADER_BYTES, bytes.size())), StandardCharsets.ISO_8859_1);
        Matcher start = START.matcher(head);
        return start.find() && !BINARY.matcher(head).region(0, start.start()).find()
                ? OptionalInt.of(start.start())
                : OptionalInt.empty();
    }

    /** After reading: whether ecCodes would make no more of the fields' headers. */
    boolean areAllPlain() {
        return areAllPlain;
    }

    /** Empty if some message is of edition 1. */
    Optional<List<GribField>> read() throws IOException {
        for (long position = headerLength(bytes).orElse(0); position < bytes.size(); ) {
            String next = text(position, Math.min(MAX_GAP, bytes.size() - position));
            int gap = next.indexOf("GRIB");
            if (gap >= 0 && !next.substring(0, gap).contains("7777")) {
                if (bytes.read(position + gap, INDICATOR_BYTES)[7] != 2) {
                    return Optional.empty();
                }
                position = readMessage(position + gap);
            } else if (next.trim().isEmpty()) {
                position += Math.max(1, next.length() - END_BYTES);
            } else {
                throw UnreadableFile.damaged("what follows byte %d is not a message".formatted(position));
            }
        }
        return Optional.of(fields);
    }

    private long readMessage(long start) throws IOException {
        input.seek(start);
        var indicator = new Grib2SectionIndicator(input);
        bytes.require(start, indicator.getMessageLength());
        long end = start + indicator.getMessageLength() - END_BYTES;
        var order = new StringBuilder();
        var offsets = new ArrayList<Long>();
        long position = start + INDICATOR_BYTES;
        while (position < end) {
            ByteBuffer head = ByteBuffer.wrap(bytes.read(position, 5));
            offsets.add(position);
            order.append((char) ('0' + head.get(4)));
            position = head.getInt(0) < 5 ? Long.MAX_VALUE : position + head.getInt(0);
        }
        if (position != end
                || !text(end, END_BYTES).equals("7777")
                || !SECTION_ORDER.matcher(order).matches()) {
            throw UnreadableFile.damaged("the message at byte %d is not whole".formatted(start));
        }
        readSections(indicator.getDiscipline(), order.toString(), offsets);
        return end + END_BYTES;
    }

    private void readSections(int discipline, String order, List<Long> offsets) throws IOException {
        checkCalendar(offsets.getFirst());
        var identification = new Grib2SectionIdentification(at(offsets.getFirst()));
        Grib2SectionBitMap lastBitmap = null;
        for (int product = order.indexOf('4'); product >= 0; product = order.indexOf('4', product + 1)) {
            var grid = new Grib2SectionGridDefinition(at(offsets.get(order.lastIndexOf('3', product))));
            var definition = new Grib2SectionProductDefinition(at(offsets.get(product)));
            var packing = new Grib2SectionDataRepresentation(at(offsets.get(product + 1)));
            var bitmap = new Grib2SectionBitMap(at(offsets.get(product + 2)));
            var data = new Grib2SectionData(at(offsets.get(product + 3)));
            if (bitmap.getBitMapIndicator() == 0) {
                lastBitmap = bitmap;
            } else if (bitmap.getBitMapIndicator() == EARLIER_BITMAP) {
                bitmap = Objects.requireNonNull(lastBitmap, "a field refers to a bitmap that is not there");
            }
            int local = order.lastIndexOf('2', product);
            Labels labels =
                    local >= 0 && identification.getCenter_id() == ECMWF ? marsLabels(offsets.get(local)) : Labels.NONE;
            var values = new GribPackedValues(grid.getNumberPoints(), packing, bitmap, data);
            add(
                    new ProductSection(discipline, identification, definition),
                    new GribGrid(ByteBuffer.wrap(grid.getRawBytes())),
                    values,
                    labels);
        }
    }

    /**
     * ECMWF's local section begins with the number of its definition, and the class, type, stream and version of the
     * experiment. The rest, such as a seasonal forecast's system and method, is compared without being understood.
     */
    private Labels marsLabels(long local) throws IOException {
        int length = Math.min(ByteBuffer.wrap(bytes.read(local, 4)).getInt(), MAX_LABELS_END);
        if (length < MARS_LABELS_END) {
            return Labels.NONE;
        }
        var section = ByteBuffer.wrap(bytes.read(local, length));
        int definition = section.getShort(5) & 0xffff;
        String rest = HexFormat.of().formatHex(section.array(), MARS_LABELS_END, length);
        return new Labels(
                " class=%s stream=%s expver=%s"
                        .formatted(section.getShort(7) & 0xffff, section.getShort(11) & 0xffff, text(local + 13, 4)),
                "type=" + (section.getShort(9) & 0xffff)
                        + (rest.isEmpty() || TIMED_DEFINITIONS.contains(definition)
                                ? ""
                                : " local%s=%s".formatted(definition, rest)));
    }

    private void add(ProductSection section, GribGrid grid, GribPackedValues packed, Labels labels) throws IOException {
        int index = fields.size();
        var field = new GribField(
                section.parameter(),
                section.product(),
                new ArrayAttributes(Map.of(
                        GribField.ORIGIN,
                        List.of(section.origin() + labels.ofOrigin()),
                        ArrayAttributes.LABELS,
                        List.of(labels.others()))),
                grid,
                () -> unpack(index, packed));
        fields.add(field);
        areAllPlain &= grid.isPlain()
                && field.product().refusal().isEmpty()
                && !field.parameter().mayBeInNewerTable();
    }

    private byte[] unpack(int index, GribPackedValues packed) throws IOException {
        Optional<byte[]> values = packed.read(input);
        if (values.isPresent()) {
            return values.get();
        }
        List<GribField> again = eccodes.neededFor(
                "its packing (template 5.%d)".formatted(packed.packing().getDataTemplate()));
        if (again.size() != fields.size()) {
            throw UnreadableFile.damaged("ecCodes finds %d of its %d fields".formatted(again.size(), fields.size()));
        }
        return again.get(index).values().read();
    }

    /** Identification templates 0 and 2 name a calendar, which netCDF-Java passes over. */
    private void checkCalendar(long identification) throws IOException {
        if (ByteBuffer.wrap(bytes.read(identification, 4)).getInt() <= CALENDAR_OFFSET) {
            return;
        }
        var section = ByteBuffer.wrap(bytes.read(identification, CALENDAR_OFFSET + 1));
        int template = section.getShort(CALENDAR_OFFSET - 2);
        if ((template == 0 || template == 2) && MODEL_CALENDARS.contains((int) section.get(CALENDAR_OFFSET))) {
            throw new UnreadableFile(
                    "its calendar has years of 360 or 365 days. Convert it to NetCDF, with a time that names that calendar");
        }
    }

    private RandomAccessFile at(long offset) throws IOException {
        input.seek(offset);
        return input;
    }

    private String text(long offset, long length) throws IOException {
        return new String(bytes.read(offset, length), StandardCharsets.ISO_8859_1);
    }
}
