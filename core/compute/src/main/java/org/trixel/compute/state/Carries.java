package org.trixel.compute.state;

import java.util.ArrayList;
import java.util.List;
import org.trixel.compute.wire.WireReader;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/** A merger's latest {@link Carry} for each place. Not thread-safe. */
public final class Carries {
    private final List<Carry> latest = new ArrayList<>();

    /** Takes what {@link CarryExchange#drain} wrote. */
    public void merge(WireReader in) {
        for (int left = in.readLength(); left > 0; left--) {
            Carry carry = Carry.of(in.readBytes());
            latest.removeIf(older -> carry.trixel().contains(older.trixel()));
            latest.add(carry);
        }
        long bytes = latest.stream().mapToLong(carry -> carry.bytes().length).sum();
        if (bytes > 2L * Carry.MAX_BYTES) {
            throw Carry.tooLarge();
        }
        // Those that they replace are held until the round ends, and so is the request that has them.
        MemoryAccount.current().raiseTo(MemoryUse.RUNNING, 3 * bytes);
    }

    /** Oldest first. Where tiles were split, a later one replaces a part of an earlier one. */
    public List<Carry> latest() {
        return List.copyOf(latest);
    }

    public void clear() {
        latest.clear();
    }
}
