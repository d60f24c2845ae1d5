package org.trixel.piece.cut;

import org.trixel.piece.Layer;

/**
 * The cells of a stored patch that one tile keeps, as bitmaps laid out like those of a {@link Layer}.
 *
 * @param inside the cells that lie in the tile
 * @param near those, and the cells of its halo
 */
record CellShare(long[] inside, long[] near) {
    CellShare() {
        this(new long[Layer.WORDS], new long[Layer.WORDS]);
    }

    long[] halo() {
        long[] halo = new long[Layer.WORDS];
        for (int word = 0; word < halo.length; word++) {
            halo[word] = near[word] & ~inside[word];
        }
        return halo;
    }

    static boolean isEmpty(long[] cells) {
        for (long word : cells) {
            if (word != 0) {
                return false;
            }
        }
        return true;
    }
}
