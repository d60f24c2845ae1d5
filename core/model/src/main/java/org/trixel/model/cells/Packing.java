package org.trixel.model.cells;

/** CF's {@code scale_factor} and {@code add_offset}. */
public record Packing(double scale, double offset) {
    /** Adding minus zero changes no number, not even a zero's sign. */
    public static final Packing NONE = new Packing(1, -0.0);

    /** Rounds twice, and gives NaN for whatever is not finite. */
    public double unpack(double stored) {
        double value = stored * scale + offset;
        return Double.isFinite(value) ? value : Double.NaN;
    }
}
