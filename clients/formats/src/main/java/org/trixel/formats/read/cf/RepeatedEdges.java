package org.trixel.formats.read.cf;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;

/**
 * The outer rows and columns of a curvilinear grid that are dropped, because they only repeat other cells. An ocean
 * model keeps such copies where its grid wraps round the globe, and where it folds in the Arctic.
 */
record RepeatedEdges(List<Line> lines) {
    static final RepeatedEdges NONE = new RepeatedEdges(List.of());

    private static final int MIN_LENGTH = 4;

    /** A whole row or column, counted from 0. */
    record Line(boolean isRow, int index) {
        boolean holds(long cell, int columns) {
            return (isRow ? cell / columns : cell % columns) == index;
        }

        @Override
        public String toString() {
            return (isRow ? "row " : "column ") + index;
        }
    }

    /** Those that may go, in the order in which they are tried: the outermost first, and of those the later. */
    static List<Line> candidatesOf(ArrayPlane plane) {
        if (plane.rows() < MIN_LENGTH || plane.columns() < MIN_LENGTH) {
            return List.of();
        }
        return Stream.of(0, 1)
                .flatMap(depth -> Stream.of(
                        new Line(true, plane.rows() - 1 - depth),
                        new Line(false, plane.columns() - 1 - depth),
                        new Line(true, depth),
                        new Line(false, depth)))
                .toList();
    }

    static RepeatedEdges of(Reading reading, ArrayPlane plane) {
        if (reading.says(ReadingKey.REPEATED, "none")) {
            return NONE;
        }
        return new RepeatedEdges(reading.items(ReadingKey.REPEATED).stream()
                .filter(item -> !OtherRepeats.isItem(item))
                .map(item -> candidatesOf(plane).stream()
                        .filter(line -> line.toString().equals(item))
                        .findFirst()
                        .orElseThrow(() -> new UnreadableFile(
                                "the reading drops '%s' as repeated, but its grid of %d x %d cells has no such outer row"
                                        + " or column. Create a dataset for it, without --repeated",
                                item, plane.rows(), plane.columns())))
                .toList());
    }

    /** @param cell its row-major index */
    boolean hold(long cell, int columns) {
        for (Line line : lines) {
            if (line.holds(cell, columns)) {
                return true;
            }
        }
        return false;
    }

    RepeatedEdges plus(Line line) {
        return new RepeatedEdges(Stream.concat(lines.stream(), Stream.of(line)).toList());
    }

    /** As an entry of a reading. */
    String describe() {
        return lines.stream().map(Line::toString).collect(Collectors.joining(","));
    }
}
