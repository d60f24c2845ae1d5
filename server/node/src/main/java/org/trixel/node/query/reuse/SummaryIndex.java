package org.trixel.node.query.reuse;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A set-associative table from a key's first bits to the place of its record in a {@link SummaryLog}. It grows up to a
 * bound, and then forgets its oldest entries. Its entries are only hints. Not thread-safe.
 */
final class SummaryIndex {
    static final int ENTRY_BYTES = 2 * Long.BYTES;

    private static final int WAYS = 16;

    /** @param place grows with each record that is written */
    record Entry(int hash, int length, long place) {
        void write(ByteBuffer out) {
            out.putInt(hash).putInt(length).putLong(place);
        }

        static Entry read(ByteBuffer in) {
            return new Entry(in.getInt(), in.getInt(), in.getLong());
        }
    }

    private final int maxSlots;

    /** For each slot, the hash and the length, and then the place. */
    private long[] slots = new long[2 * WAYS];

    SummaryIndex(int maxSlots) {
        this.maxSlots = maxSlots;
    }

    /** Takes those of an earlier table's entries that pass a test, each in the slot that it had. */
    void restore(ByteBuffer entries, Predicate<Entry> isTaken) {
        int count = Integer.highestOneBit(entries.remaining() / ENTRY_BYTES);
        slots = new long[2 * Math.max(WAYS, count)];
        for (int slot = 0; slot < count; slot++) {
            Entry entry = Entry.read(entries);
            if (isTaken.test(entry)) {
                set(slot, entry);
            }
        }
    }

    int slotCount() {
        return slots.length / 2;
    }

    /** Its length is 0 if the slot is empty. */
    Entry at(int slot) {
        return new Entry((int) (slots[2 * slot] >> Integer.SIZE), (int) slots[2 * slot], slots[2 * slot + 1]);
    }

    /** @param oldest the least place that has not been overwritten */
    Optional<Entry> find(int hash, long oldest) {
        for (int slot = firstSlotOf(hash), end = slot + WAYS; slot < end; slot++) {
            if (hashAt(slot) == hash && isLive(slot, oldest)) {
                return Optional.of(at(slot));
            }
        }
        return Optional.empty();
    }

    /** Returns its slot. If the table has grown, all other entries have moved too. */
    int put(Entry entry, long oldest) {
        int slot = slotFor(entry.hash);
        while (hashAt(slot) != entry.hash && isLive(slot, oldest) && 2L * slotCount() <= maxSlots) {
            SummaryIndex larger = new SummaryIndex(maxSlots);
            larger.slots = new long[2 * slots.length];
            for (int each = 0; each < slotCount(); each++) {
                if (isLive(each, oldest)) {
                    larger.set(larger.slotFor(hashAt(each)), at(each));
                }
            }
            slots = larger.slots;
            slot = slotFor(entry.hash);
        }
        set(slot, entry);
        return slot;
    }

    private void set(int slot, Entry entry) {
        slots[2 * slot] = (long) entry.hash << Integer.SIZE | entry.length;
        slots[2 * slot + 1] = entry.place;
    }

    /** That of the same hash, or else the oldest of its set. */
    private int slotFor(int hash) {
        int oldest = firstSlotOf(hash);
        for (int slot = oldest, end = slot + WAYS; slot < end; slot++) {
            if (hashAt(slot) == hash) {
                return slot;
            }
            oldest = slots[2 * slot + 1] < slots[2 * oldest + 1] ? slot : oldest;
        }
        return oldest;
    }

    private int firstSlotOf(int hash) {
        return hash * WAYS & slotCount() - 1;
    }

    private int hashAt(int slot) {
        return (int) (slots[2 * slot] >> Integer.SIZE);
    }

    private boolean isLive(int slot, long oldest) {
        return (int) slots[2 * slot] > 0 && slots[2 * slot + 1] >= oldest;
    }
}
