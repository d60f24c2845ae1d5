package org.trixel.compute.state;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.job.Job;
import org.trixel.mesh.Trixel;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The running values of the tile that is being scanned. It has a row for each position, and a column for each running
 * value at each visit. It is filled from the {@link Carry carries} of earlier tiles, and leaves one for later tiles. Not
 * thread-safe.
 */
public final class RunningTable {
    /** The period between restarts, before any step has been run. */
    public static final int NO_PERIOD = -1;

    private static final int BYTES_PER_POSITION = 40;

    private final int columns;
    private final LongIndex positions = new LongIndex();

    /** The rows of the tile's own cells. A carry from a larger tile brings others too. */
    private final BitSet own = new BitSet();

    private final List<byte[]> unsent = new ArrayList<>();
    private long unsentBytes;
    private List<Carry> received = List.of();
    private double[] values = {};

    public RunningTable(Job job) {
        columns = job.formulas().running().size() * job.formulas().loops().visits();
    }

    /** Takes the carries of the tiles before those that will be scanned, oldest first. */
    public void receive(List<Carry> carries) {
        received = carries;
    }

    /** Begins a tile. Returns the period between restarts of the last step before it, or {@link #NO_PERIOD}. */
    public int enter(Trixel trixel) {
        positions.clear();
        own.clear();
        int period = NO_PERIOD;
        for (Carry carry : received) {
            if (carry.overlaps(trixel)) {
                period = Math.max(period, read(new WireReader(carry.bytes())));
            }
        }
        return period;
    }

    private int read(WireReader in) {
        var _ = in.readUnsigned();
        int period = Math.toIntExact(in.readUnsigned());
        int[] rows = new int[Math.toIntExact(in.readUnsigned())];
        long[] keys = in.readColumn(rows.length);
        for (int i = 0; i < rows.length; i++) {
            rows[i] = add(keys[i]);
        }
        for (int column = 0; column < columns; column++) {
            long[] bits = in.readColumn(rows.length);
            for (int i = 0; i < rows.length; i++) {
                set(rows[i], column, Double.longBitsToDouble(bits[i]));
            }
        }
        return period;
    }

    /** The row of one of the tile's positions. It must have values already, unless they are about to be started. */
    public int rowOf(long position, boolean isStarting) {
        int row = isStarting ? add(position) : positions.find(position);
        checkState(row >= 0, "No running values have reached position %s", position);
        own.set(row);
        return row;
    }

    private int add(long position) {
        int row = positions.add(position);
        if ((row + 1L) * columns > values.length) {
            int maxRows = Carry.MAX_BYTES / Double.BYTES / (columns + 1);
            if (row >= maxRows) {
                throw Carry.tooLarge();
            }
            int rows = Math.min(maxRows, 2 * row + 1);
            // Twice, since they are also written out.
            MemoryAccount.current()
                    .raiseTo(MemoryUse.RUNNING, rows * (BYTES_PER_POSITION + 2L * Double.BYTES * columns));
            values = Arrays.copyOf(values, rows * columns);
        }
        return row;
    }

    public double get(int row, int column) {
        return values[row * columns + column];
    }

    public void set(int row, int column, double value) {
        values[row * columns + column] = value;
    }

    /** Ends a tile whose last step lay in a period between restarts. */
    public void leave(Trixel trixel, int period) {
        int[] rows = own.stream().toArray();
        WireWriter out = new WireWriter();
        out.writeUnsigned(trixel.id());
        out.writeUnsigned(period);
        out.writeUnsigned(rows.length);
        long[] keys = out.column(rows.length);
        for (int i = 0; i < rows.length; i++) {
            keys[i] = positions.key(rows[i]);
        }
        out.writeColumn(rows.length);
        for (int column = 0; column < columns; column++) {
            out.writeColumn(values, column, columns, rows);
        }
        unsent.add(out.toBytes());
        unsentBytes += out.size();
    }

    /** Of the carries that are waiting for a {@link #drain}. */
    public long bytesHeld() {
        return unsentBytes;
    }

    /** Writes the carries of the tiles since the last call, and returns how many bytes that took. */
    public int drain(WireWriter out) {
        int before = out.size();
        if (columns > 0) {
            out.writeUnsigned(unsent.size());
            unsent.forEach(out::writeBytes);
            unsent.clear();
            unsentBytes = 0;
        }
        return out.size() - before;
    }
}
