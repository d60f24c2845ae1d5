package org.trixel.formats.read.grib;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.trixel.formats.read.array.ArrayDimension;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.python.PythonFile;

/**
 * A GRIB2 grid definition section that describes a regular or Gaussian grid of latitudes and longitudes. The corners
 * are read from the section's bytes, since netCDF-Java rounds them to float32, which is an error of tens of
 * microdegrees.
 */
record GribGrid(ByteBuffer section) implements GribField.Grid {
    private static final int REGULAR = 0;
    private static final int GAUSSIAN = 40;
    private static final int MAX_POINTS = 1 << 26;
    private static final int MAX_PARALLELS = 4000;

    /** The first guess has over one digit right, and each step doubles that. */
    private static final int NEWTON_STEPS = 5;

    private static final int WESTWARD = 0x80;
    private static final int BY_COLUMN = 0x20;
    private static final int ALTERNATING_OR_STAGGERED = 0x1f;

    boolean isPlain() {
        return (template() == REGULAR || template() == GAUSSIAN)
                && section.get(10) == 0
                && (scanning() & ALTERNATING_OR_STAGGERED) == 0;
    }

    @Override
    public List<ArrayDimension> dimensionsIn(GribCoordinates coordinates) {
        return coordinates.of(this);
    }

    @Override
    public void check() {
        if (!isPlain()) {
            throw new UnreadableFile("its grid (template 3.%d) %s", template(), PythonFile.NEEDS_PYTHON);
        }
        if (rows() < 1
                || columns() < 1
                || (long) rows() * columns() != section.getInt(6)
                || section.getInt(6) > MAX_POINTS) {
            throw new UnreadableFile("its grid of %d by %d points is damaged, or too large", rows(), columns());
        }
    }

    int rows() {
        return section.getInt(34);
    }

    int columns() {
        return section.getInt(30);
    }

    boolean isByColumn() {
        return (scanning() & BY_COLUMN) != 0;
    }

    double[] latitudes() {
        return template() == GAUSSIAN ? gaussian(degrees(46), degrees(55)) : spaced(degrees(46), degrees(55), rows());
    }

    double[] longitudes() {
        double first = degrees(50);
        double last = degrees(59);
        double turn = (scanning() & WESTWARD) != 0 ? -360 : 360;
        return spaced(first, (last - first) * turn <= 0 ? last + turn : last, columns());
    }

    /** GRIB writes a sign and a magnitude. */
    static int signed(int bits) {
        return bits < 0 ? -(bits & Integer.MAX_VALUE) : bits;
    }

    private double[] gaussian(double first, double last) {
        int parallels = section.getInt(67);
        if (parallels < 1 || parallels > MAX_PARALLELS) {
            throw UnreadableFile.damaged("a Gaussian grid has %d parallels".formatted(parallels));
        }
        double slack = 0.01;
        double[] rising = IntStream.range(0, parallels)
                .mapToDouble(row -> gaussianLatitude(row, 2 * parallels))
                .flatMap(latitude -> DoubleStream.of(latitude, -latitude))
                .filter(latitude ->
                        latitude > Math.min(first, last) - slack && latitude < Math.max(first, last) + slack)
                .sorted()
                .toArray();
        if (rising.length != rows()) {
            throw UnreadableFile.damaged("a Gaussian grid's corners do not match its rows");
        }
        return IntStream.range(0, rows())
                .mapToDouble(row -> rising[first < last ? row : rows() - 1 - row])
                .toArray();
    }

    /**
     * A root of the Legendre polynomial, by Newton's method. netCDF-Java's are up to 20 m off near the
     * poles.
     */
    private static double gaussianLatitude(int rowFromPole, int degree) {
        double sine = StrictMath.cos(Math.PI * (rowFromPole + 0.75) / (degree + 0.5));
        for (int step = 0; step < NEWTON_STEPS; step++) {
            double lower = 1;
            double value = sine;
            for (int order = 2; order <= degree; order++) {
                double next = ((2 * order - 1) * sine * value - (order - 1) * lower) / order;
                lower = value;
                value = next;
            }
            sine -= value * (1 - sine * sine) / (degree * (lower - sine * value));
        }
        return Math.toDegrees(StrictMath.asin(sine));
    }

    private static double[] spaced(double first, double last, int count) {
        return IntStream.range(0, count)
                .mapToDouble(index -> first + (last - first) * index / Math.max(1, count - 1))
                .toArray();
    }

    /** A basic angle of 0, or a missing one, stands for 1, and such subdivisions for a million. */
    private double degrees(int offset) {
        int basicAngle = section.getInt(38);
        int subdivisions = section.getInt(42);
        return (double) signed(section.getInt(offset))
                * Math.max(1, basicAngle)
                / (subdivisions > 0 ? subdivisions : 1e6);
    }

    private int template() {
        return Short.toUnsignedInt(section.getShort(12));
    }

    private int scanning() {
        return section.get(71);
    }
}
