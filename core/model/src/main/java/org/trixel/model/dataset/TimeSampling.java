package org.trixel.model.dataset;

/**
 * How a variable's steps sample time, as far as its file says. Each part is empty if it does not.
 *
 * @param method such as {@code point} or {@code mean}
 * @param period the time that each step stands for, such as {@code 1d} or {@code 1 month}
 */
public record TimeSampling(String method, String period) {
    public static final TimeSampling UNKNOWN = new TimeSampling("", "");

    /** What only one of the two states contradicts nothing, since files of one series often differ in saying it. */
    public boolean contradicts(TimeSampling other) {
        return differ(method, other.method) || differ(period, other.period);
    }

    /** As in {@code time: mean over 1 month}; empty if nothing is known. */
    public String describe() {
        return ((method.isEmpty() ? "" : "time: " + method) + (period.isEmpty() ? "" : " over " + period)).strip();
    }

    private static boolean differ(String one, String other) {
        return !one.isEmpty() && !other.isEmpty() && !one.equals(other);
    }
}
