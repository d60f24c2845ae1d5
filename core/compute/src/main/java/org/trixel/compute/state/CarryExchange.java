package org.trixel.compute.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.trixel.compute.wire.WireReader;
import org.trixel.compute.wire.WireWriter;
import org.trixel.mesh.Trixel;

/** The {@link Carry carries} that one scan has been given, and those that it has yet to send. Not thread-safe. */
public final class CarryExchange {
    /** The period between restarts, before any step has been run. */
    public static final int NO_PERIOD = -1;

    private final List<byte[]> unsent = new ArrayList<>();
    private final WireWriter writer = new WireWriter();
    private long unsentBytes;
    private List<Carry> received = List.of();

    /** Takes the carries of the tiles before those that will be scanned, oldest first. */
    public void receive(List<Carry> carries) {
        received = carries;
    }

    /**
     * Begins a tile, and has the values that reach it read, oldest first. Returns the period between restarts of the last
     * step before it, or {@link #NO_PERIOD}.
     */
    public int enter(Trixel trixel, Consumer<WireReader> values) {
        int period = NO_PERIOD;
        for (Carry carry : received) {
            if (carry.overlaps(trixel)) {
                WireReader in = new WireReader(carry.bytes());
                var _ = in.readUnsigned();
                period = Math.max(period, Math.toIntExact(in.readUnsigned()));
                values.accept(in);
            }
        }
        return period;
    }

    /** Ends a tile whose last step lay in a period between restarts, and has its values written. */
    public void leave(Trixel trixel, int period, Consumer<WireWriter> values) {
        writer.clear();
        writer.writeUnsigned(trixel.id());
        writer.writeUnsigned(period);
        values.accept(writer);
        unsent.add(writer.toBytes());
        unsentBytes += writer.size();
    }

    /** Of the carries that are waiting for a {@link #drain}. */
    public long bytesHeld() {
        return unsentBytes;
    }

    /** Writes the carries of the tiles since the last call, and returns how many bytes that took. */
    public int drain(WireWriter out) {
        int before = out.size();
        out.writeUnsigned(unsent.size());
        unsent.forEach(out::writeBytes);
        unsent.clear();
        unsentBytes = 0;
        return out.size() - before;
    }
}
