package org.trixel.piece.rows;

import java.util.List;

/**
 * A cursor over one layer of one patch of a grid, a {@link Slots line} at a time and at all its steps. It neither adds
 * nor filters. Used by one thread at a time.
 *
 * <p>A <i>word</i> has a bit for each slot. A <i>strip</i> is 16 columns of a line. The patch takes 64 columns of the
 * caller's arrays, so the patches of a band can share them, each with a source of its own.
 *
 * <p>A source is opened for some of the patch's steps. The slots of the others are never valid, and are in no coding.
 *
 * <p>Any method may throw {@link org.trixel.model.error.ErrorCode#CORRUPT_DATA}.
 */
public interface RowSource {
    Slots slots();

    /**
     * What the codes stand for. A slot is in at most one of these, and every value at a slot in none is +0. Nearly
     * always there is just one. Steps that were packed differently have one each.
     */
    List<Coding> codings();

    /** False only if every cell of the patch has a value at every step that it was opened for. */
    boolean mayHaveMissing();

    /** Whether every value is a whole number from 0 to 15, and {@link #select} may be called. */
    boolean hasClasses();

    /**
     * Begins a pass, before the first line. There may be several. Until the pass ends, nobody else may write to the
     * patch's part of the sheet, since a line may be predicted from the one before.
     *
     * @param column where the patch's first column is in the sheet and the other arrays: a multiple of 64
     */
    void start(Sheet sheet, int column);

    /** Moves on to any later line. */
    void moveTo(int line);

    /** Sets each of the patch's 64 columns to a word of the line's slots at which it has that cell, with a value. */
    void findValid(int[] valid);

    default void moveTo(int line, int[] valid) {
        moveTo(line);
        findValid(valid);
    }

    /**
     * Decodes the line into the sheet, at most once. A valid cell then has its code there if its slot is still live,
     * and is +0 if its slot was dropped. Everything else in the patch's part of the sheet is undefined.
     *
     * @param live a word for each strip, at {@code column / 16} and the next three, of the slots to decode. Slots at
     *     which the strip has nothing but +0 and missing cells may be dropped, and those in no coding always are.
     */
    void decode(int[] live);

    /**
     * Sets each of the patch's 64 columns in {@code words} to the slots of the line at which its value is in a set.
     * Bits of cells that are not valid are undefined. It is far quicker than {@link #decode}, and may be repeated.
     *
     * @param classes has bit {@code n} set if the number {@code n} is in the set
     */
    void select(int classes, int[] words);
}
