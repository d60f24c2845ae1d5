package org.trixel.piece;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.trixel.model.cells.IngestUnit;
import org.trixel.model.time.TimeRange;
import org.trixel.piece.codec.ByteReader;
import org.trixel.piece.codec.ByteWriter;
import org.trixel.piece.codec.Corruption;

/**
 * The ingest units that a patch covers: time steps of a grid, in order of time, or one granule of a swath. A piece's
 * header stores each distinct list once, and its patches refer to that.
 */
public record PatchSteps(List<Entry> entries) {
    private static final int GRANULE = 0;

    /** A unit, and its index among the units of its ingest. */
    public record Entry(int index, IngestUnit unit) {}

    public boolean isGranule() {
        return entries.getFirst().unit() instanceof IngestUnit.Granule;
    }

    void write(ByteWriter out) {
        out.writeVarint(isGranule() ? GRANULE : entries.size());
        long previous = 0;
        for (Entry entry : entries) {
            out.writeVarint(entry.index());
            switch (entry.unit()) {
                case IngestUnit.Granule(String name) -> {
                    byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
                    out.writeVarint(utf8.length);
                    out.write(utf8);
                }
                case IngestUnit.Step(long time, TimeRange bounds) -> {
                    out.writeSigned(time - previous);
                    HeaderTimes.writeRange(bounds, time, out);
                    previous = time;
                }
            }
        }
    }

    static PatchSteps read(ByteReader in) {
        int count = in.readBetween(0, Patch.MAX_STEPS);
        if (count == GRANULE) {
            int index = in.readBetween(0, Integer.MAX_VALUE);
            String name = new String(in.readBytes(in.readCount()), StandardCharsets.UTF_8);
            return new PatchSteps(List.of(new Entry(index, new IngestUnit.Granule(name))));
        }
        List<Entry> entries = new ArrayList<>(count);
        long previous = 0;
        for (int step = 0; step < count; step++) {
            int index = in.readBetween(0, Integer.MAX_VALUE);
            long time = HeaderTimes.read(in, previous);
            Corruption.check(step == 0 || time > previous, "steps are out of order");
            entries.add(new Entry(index, new IngestUnit.Step(time, HeaderTimes.readRange(in, time))));
            previous = time;
        }
        return new PatchSteps(entries);
    }
}
