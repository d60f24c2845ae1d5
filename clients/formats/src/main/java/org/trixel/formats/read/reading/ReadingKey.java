package org.trixel.formats.read.reading;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** The entries that a {@link Reading} may have. Most are also options of the command line, under the same names. */
public enum ReadingKey {
    VARIABLES(Kind.TEXT, "The variables to store, with commas between."),
    LATITUDE(Kind.TEXT, "The array that holds the cells' latitudes."),
    LONGITUDE(Kind.TEXT, "The array that holds the cells' longitudes."),
    POSITIONS(Kind.CHOICE, "Whether positions that run along time are a grid's or a swath's.", "fixed", "moving"),
    REPEATED(Kind.TEXT, "The cells that repeat others, as in 'row 0,column 361,others'; or 'none'."),
    GAPS(
            Kind.CHOICE,
            "That the gaps between all the cells' bounds are meant. If they are not, list the bounds under 'ignore'.",
            "real"),
    TIME(Kind.TEXT, "The array of times; a reference and its offsets; the fields of a date; or 'attributes'."),
    TIME_IN_NAME(Kind.TEXT, "The pattern by which each file's name gives its time, such as %Y%m%d."),
    TIMELESS(Kind.CHOICE, "Whether the cells hold at every time.", "true", "false"),
    SWATH(Kind.CHOICE, "Whether each file is a granule, even if it gives only one time.", "true", "false"),
    LEAP_SECONDS(Kind.CHOICE, "Whether the times count leap seconds.", "counted", "ignored"),
    ROUND_TIMES(Kind.TEXT, "The step, such as 1h, to which times that are stored too coarsely are rounded; or 'none'."),
    PACKING(Kind.TEXT, "The attributes SCALE,OFFSET for which value = stored * SCALE + OFFSET; or 'usual'."),
    VALID_RANGE(Kind.CHOICE_BY_VARIABLE, "Whether values outside the valid range are missing.", "applied", "ignored"),
    ZARR_FILL(Kind.CHOICE_BY_VARIABLE, "What a Zarr array's fill value stands for.", "missing", "data"),
    MARKS(
            Kind.CHOICE_BY_VARIABLE,
            "What a quantity's flag_values stand for, and packed numbers that unpack to its missing_value.",
            "missing",
            "data"),
    ACCUMULATION(Kind.TEXT, "For GRIB, the length of accumulation to read, such as 6h."),
    TOTALS(
            Kind.CHOICE_BY_VARIABLE,
            "Whether an accumulation is a running total, or covers only its own step.",
            "running",
            "per-step"),
    RESTART(
            Kind.TEXT,
            "When running totals start again: each period, such as 1d or 12h+6h; 'never'; or where one 'falls'."),
    STAMPS(
            Kind.CHOICE,
            "Whether each step's time is the end of the period that its means or sums cover.",
            "end",
            "as-given"),
    PERIOD(Kind.TEXT, "The length of those periods, such as 6h or month."),
    IGNORE_LEVELS(Kind.CHOICE, "Whether files may differ in groups, and in what looks like a level.", "true", "false"),
    CONSTANT(Kind.LIST, "Numbers that are no packing and no lead time, and that every file must repeat."),
    IGNORE(Kind.LIST, "Attributes and arrays that change no cell, and may differ from file to file."),
    /** Only a draft has it. No guess at an unknown number is sound, so the user must place each. */
    UNEXPLAINED(
            Kind.LIST,
            "Nothing explains these. Move each to 'packing', 'time', 'constant' or 'ignore', and remove this entry."),
    /** What the sample file's own conventions said, as {@code role=array}. */
    FOUND(Kind.LIST, ""),
    /** Variables that may be running totals, of which the sample had too few steps to tell. */
    UNCHECKED_AMOUNTS(Kind.LIST, ""),
    /**
     * The version of these keys. Only a stored reading has it, so a client that lacks them refuses to ingest. It is 2 if
     * release 0.3 would have misread the sample's values, which keeps that release's command out, and 3 if release
     * 0.4 might have.
     */
    READING(Kind.CHOICE, "", "1", "2", "3");

    enum Kind {
        TEXT,
        LIST,
        CHOICE,
        /** A list of {@code variable=choice}. A choice alone is for the variables that are in doubt. */
        CHOICE_BY_VARIABLE
    }

    private final Kind kind;
    private final String help;
    private final ImmutableList<String> choices;

    ReadingKey(Kind kind, String help, String... choices) {
        this.kind = kind;
        this.help = help;
        this.choices = ImmutableList.copyOf(choices);
    }

    static ReadingKey named(String name) {
        return Stream.of(values())
                .filter(key -> key.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT, "There is no reader option '%s'. Use one of %s.", name, ofUsers()));
    }

    /** Those that a user may write. */
    static List<ReadingKey> ofUsers() {
        return Stream.of(values()).filter(key -> !key.help.isEmpty()).toList();
    }

    Kind kind() {
        return kind;
    }

    List<String> choices() {
        return choices;
    }

    String help() {
        String form = kind == Kind.CHOICE_BY_VARIABLE ? "VARIABLE=" : "";
        return choices.isEmpty() ? help : "%s Write %s%s.".formatted(help, form, String.join(" or " + form, choices));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
