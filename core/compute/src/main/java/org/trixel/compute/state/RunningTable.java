package org.trixel.compute.state;

import static com.google.common.base.Preconditions.checkState;

import java.util.Arrays;
import java.util.BitSet;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.mesh.Trixel;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * The running values of the tile that is being scanned. It has a row for each position, and a column for each running
 * value at each visit. It is filled from the {@link Carry carries} of earlier tiles, and leaves one for later tiles. Not
 * thread-safe.
 */
public final class RunningTable {
    private static final int BYTES_PER_POSITION = 40;

    private final int columns;
    private final LongIndex positions = new LongIndex();

    /** The rows of the tile's own cells. A carry from a larger tile brings others too. */
    private final BitSet own = new BitSet();

    private final CarryExchange carries;
    private double[] values = {};

    public RunningTable(CarryExchange carries, int columns) {
        this.carries = carries;
        this.columns = columns;
    }

    /** As {@link CarryExchange#enter}. */
    public int enter(Trixel trixel) {
        positions.clear();
        own.clear();
        return carries.enter(trixel, this::read);
    }

    private void read(WireReader in) {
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
            int maxRows = Carry.maxCells(columns);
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

    /** As {@link CarryExchange#leave}. */
    public void leave(Trixel trixel, int period) {
        carries.leave(trixel, period, this::write);
    }

    private void write(WireWriter out) {
        int[] rows = own.stream().toArray();
        out.writeUnsigned(rows.length);
        long[] keys = out.column(rows.length);
        for (int i = 0; i < rows.length; i++) {
            keys[i] = positions.key(rows[i]);
        }
        out.writeColumn(rows.length);
        for (int column = 0; column < columns; column++) {
            out.writeColumn(values, column, columns, rows);
        }
    }
}
