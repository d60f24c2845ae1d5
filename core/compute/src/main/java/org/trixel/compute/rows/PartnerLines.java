package org.trixel.compute.rows;

import static org.trixel.piece.GridPatch.COLUMNS;
import static org.trixel.piece.GridPatch.ROWS;
import static org.trixel.piece.rows.Sheet.LANES;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * A least-recently-used cache of partners' decoded lines, for one tile, since several driving patches look into each
 * patch of a partner. Lines are decoded as they are asked for, and their arrays are used again.
 */
final class PartnerLines {
    private static final long MAX_BYTES = 8 << 20;

    /** A reader's sheet, its small arrays, and a block of about the size of its decoded lines. */
    private static final int READER_BYTES = 3 * DecodedLine.BYTES;

    private record Key(Partner.Held held, int layer) {}

    /** One layer of one patch. */
    private static final class Reader {
        final Line line = new Line();
        final StoredLayer stored = new StoredLayer(line);
        final @Nullable DecodedLine[] lines = new DecodedLine[ROWS];
        ValueSpan span = ValueSpan.EMPTY;
        int steps;
        int next;
    }

    private final LinkedHashMap<Key, Reader> readers = new LinkedHashMap<>(16, 0.75f, true);
    private final Deque<Reader> spareReaders = new ArrayDeque<>();
    private final Deque<DecodedLine> spareLines = new ArrayDeque<>();
    private long bytes;

    /** The line that has a row of a patch, with its {@link DecodedLine#gaps}. It is good until the next call. */
    DecodedLine lineOf(Partner partner, Partner.Held held, int layer, int row) {
        Key key = new Key(held, layer);
        Reader reader = readers.get(key);
        if (reader == null) {
            makeRoom(spareReaders, READER_BYTES);
            reader = spareReaders.isEmpty() ? charged(new Reader(), READER_BYTES) : spareReaders.pop();
            reader.steps = partner.neededSteps(held);
            reader.next = ROWS;
            reader.line.enter(held.slots);
            readers.put(key, reader);
        }
        int number = row / reader.line.fold;
        DecodedLine found = reader.lines[number];
        return found != null ? found : decode(key, reader, number);
    }

    private DecodedLine decode(Key key, Reader reader, int number) {
        if (number < reader.next) {
            reader.stored.enter(key.held.patch, key.layer, reader.steps);
            reader.span = ValueSpan.of(reader.stored.source().codings());
        }
        reader.next = number + 1;
        makeRoom(spareLines, DecodedLine.BYTES);
        DecodedLine copy = spareLines.isEmpty() ? charged(new DecodedLine(), DecodedLine.BYTES) : spareLines.pop();
        var _ = reader.line.moveTo(number, key.held.patch.rowMasks(), key.held.slots.ofSteps(reader.steps));
        copy.copyFrom(reader.stored.decode());
        copy.span = reader.span;
        Arrays.fill(copy.gaps, 0);
        for (int x = reader.stored.source().mayHaveMissing() ? 0 : COLUMNS; x < COLUMNS; x++) {
            copy.gaps[x / LANES] |= reader.line.keep[x] & ~copy.valid[x];
        }
        reader.lines[number] = copy;
        return copy;
    }

    /** The latest reader always stays. */
    private void makeRoom(Deque<?> spares, int more) {
        while (spares.isEmpty() && bytes + more > MAX_BYTES && readers.size() > 1) {
            release(readers.pollFirstEntry().getValue());
        }
    }

    private <T> T charged(T made, int more) {
        bytes += more;
        MemoryAccount.current().add(MemoryUse.FORMULAS, more);
        return made;
    }

    private void release(Reader reader) {
        for (DecodedLine line : reader.lines) {
            if (line != null) {
                spareLines.push(line);
            }
        }
        Arrays.fill(reader.lines, null);
        reader.stored.leave();
        spareReaders.push(reader);
    }

    void clear() {
        readers.values().forEach(this::release);
        readers.clear();
    }
}
