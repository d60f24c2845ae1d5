package org.trixel.compute.rows;

import static java.util.Objects.requireNonNull;
import static org.trixel.compute.rows.loops.WordLoops.STRIPS;
import static org.trixel.piece.GridPatch.ROWS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import org.trixel.compute.rows.loops.WordLoops;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;

/**
 * Keeps partners' layers open during one tile, since several driving patches look into each patch of a partner. It keeps
 * no decoded line but the latest: decoding a line again costs less than fetching it from beyond the processor's own cache.
 */
final class PartnerReaders {
    private static final long MAX_BYTES = 12 << 20;

    /** A sheet, the bitmaps of a block's frames, and the like. */
    private static final int READER_BYTES = 6 * DecodedLine.BYTES;

    private record Key(Partner.Held held, int layer) {}

    /** One layer of one patch. */
    static final class Reader {
        private final Line line = new Line();
        private final LayerCursor stored = new LayerCursor(line);
        private final int[] asked = new int[STRIPS];
        private @Nullable Key key;
        private int steps;
        private long bytes = READER_BYTES;

        /** For each strip of the latest line, the slots at which a cell of the patch is missing. */
        final int[] gaps = new int[STRIPS];

        ValueSpan span = ValueSpan.EMPTY;

        boolean mayHaveMissing() {
            return stored.mayHaveMissing();
        }

        /** Decodes the line that has a row, unless that is the latest, at some strips and stored steps, given as bits. */
        DecodedLine lineOf(int row, int strips, int wantedSteps) {
            Partner.Held held = requireNonNull(key).held;
            int number = row >> held.foldBits;
            int slots = wantedSteps * held.eachRow;
            boolean isKnown = number == line.number;
            for (int strip = 0; strip < STRIPS; strip++) {
                isKnown &= (strips >>> strip & 1) == 0 || (slots & ~asked[strip]) == 0;
            }
            if (!isKnown) {
                if (number <= line.number) {
                    stored.enter(held.patch, key.layer, steps);
                }
                // The patches beyond this one will look into all of its last line.
                decode(held, number, row == ROWS - 1 ? -1 : strips, slots);
            }
            return stored.decode();
        }

        private void decode(Partner.Held held, int number, int strips, int slots) {
            var _ = line.moveTo(number, held.patch.rowMasks(), slots);
            for (int strip = 0; strip < STRIPS; strip++) {
                asked[strip] = slots & -(strips >>> strip & 1);
                line.live[strip] &= asked[strip];
            }
            if (stored.mayHaveMissing()) {
                WordLoops.best().findLacking(line.keep, stored.valid(), gaps);
            }
        }
    }

    private final LinkedHashMap<Key, Reader> readers = new LinkedHashMap<>(16, 0.75f, true);
    private final Deque<Reader> spares = new ArrayDeque<>();
    private long bytes;

    /** It is good until the next call. */
    Reader of(Partner partner, Partner.Held held, int layer) {
        Key key = new Key(held, layer);
        Reader reader = readers.get(key);
        if (reader == null) {
            reader = take();
            reader.key = key;
            reader.steps = partner.neededSteps(held);
            reader.line.enter(held.slots);
            reader.line.number = -1;
            reader.stored.enter(held.patch, layer, reader.steps);
            reader.span = ValueSpan.of(reader.stored.source().codings());
            Arrays.fill(reader.gaps, 0);
            long grown = Math.max(0, READER_BYTES + reader.stored.bytesHeld() - reader.bytes);
            reader.bytes += grown;
            charge(grown);
            readers.put(key, reader);
        }
        return reader;
    }

    private Reader take() {
        if (!spares.isEmpty()) {
            return spares.pop();
        }
        if (bytes >= MAX_BYTES) {
            return readers.pollFirstEntry().getValue();
        }
        charge(READER_BYTES);
        return new Reader();
    }

    private void charge(long more) {
        bytes += more;
        MemoryAccount.current().add(MemoryUse.FORMULAS, more);
    }

    void clear() {
        for (Reader reader : readers.values()) {
            reader.stored.leave();
            reader.key = null;
            spares.push(reader);
        }
        readers.clear();
    }
}
