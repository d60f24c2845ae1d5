package org.trixel.model.cells;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Scanner;
import java.util.stream.IntStream;
import org.trixel.mesh.Box;
import org.trixel.mesh.Microdegrees;
import org.trixel.model.dataset.FileDescription;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.time.TimeRange;

/** The cells whose centres lie in a region, and whose own times, or whose steps' stamps, lie in a range. */
public record CellWindow(TimeRange times, Box region) {
    public static final CellWindow EVERYTHING = new CellWindow(TimeRange.ALWAYS, Box.WORLD);

    public CellWindow {
        boolean isOnEarth = IntStream.of(region.south(), region.north())
                        .allMatch(edge -> Math.abs((long) edge) <= Box.WORLD.north())
                && IntStream.of(region.west(), region.east())
                        .allMatch(edge -> Math.abs((long) edge) <= Box.WORLD.east());
        if (!isOnEarth
                || region.south() >= region.north()
                || region.west() == region.east()
                || region.west() - region.east() == Microdegrees.FULL_TURN) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "A region needs south below north, both within [-90, 90], and west and east apart, both within [-180, 180].");
        }
        checkArgument(TimeRange.ALWAYS.contains(times), "Times must lie within 2^60 ms of the year 1970");
    }

    /** What an exported file has of its granule. Everything, for any other file. */
    public static CellWindow exportedIn(FileDescription file) {
        return parse(file.at(FileDescription.EXPORTED_WINDOW));
    }

    /** Reads a {@link #text}. */
    public static CellWindow parse(String text) {
        if (text.isEmpty()) {
            return EVERYTHING;
        }
        try (Scanner numbers = new Scanner(text).useLocale(Locale.ROOT)) {
            return new CellWindow(
                    new TimeRange(numbers.nextLong(), numbers.nextLong()),
                    new Box(numbers.nextInt(), numbers.nextInt(), numbers.nextInt(), numbers.nextInt()));
        } catch (NoSuchElementException | IllegalArgumentException _) {
            throw new TrixelException(ErrorCode.BAD_FILE, "An export's window is damaged: '%s'.", text);
        }
    }

    /** As exported files keep it, so it must not change. Empty for {@link #EVERYTHING}. */
    public String text() {
        return equals(EVERYTHING)
                ? ""
                : Joiner.on(' ')
                        .join(times.start(), times.end(), region.south(), region.north(), region.west(), region.east());
    }

    /** Whether it is sure to have all cells of another. Of regions, only the whole world holds one that differs. */
    public boolean holds(CellWindow other) {
        return times.contains(other.times) && (region.equals(Box.WORLD) || region.equals(other.region));
    }

    public CellWindow during(TimeRange other) {
        return new CellWindow(times.intersection(other), region);
    }
}
