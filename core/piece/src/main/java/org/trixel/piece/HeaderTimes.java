package org.trixel.piece;

import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;

/** Delta encoding of the times in a piece's header: each is stored as its difference from an earlier one. */
final class HeaderTimes {
    private HeaderTimes() {}

    static long read(ByteReader in, long origin) {
        long time = origin + in.readSigned();
        Corruption.check(time >= TimeRange.ALWAYS.start() && time <= TimeRange.ALWAYS.end(), "a time is out of range");
        return time;
    }

    static void writeRange(TimeRange range, long origin, ByteWriter out) {
        out.writeSigned(range.start() - origin);
        out.writeSigned(range.end() - range.start());
    }

    static TimeRange readRange(ByteReader in, long origin) {
        long start = read(in, origin);
        long end = read(in, start);
        Corruption.check(start <= end, "a range of time runs backwards");
        return new TimeRange(start, end);
    }
}
