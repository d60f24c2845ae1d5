package org.trixel.piece.codec;

/** The formats of a piece that this release reads. It writes the last two. {@code docs/storage-format.md} describes them. */
public enum PieceFormat {
    /** Blocks lie patch by patch. */
    V3(3),
    /** Blocks lie layer by layer, with their bounds, and may have differences. The directory has pages with boxes. */
    V4(4),

    /** As format 4, and some blocks have strips. */
    V5(5);

    private final int number;

    PieceFormat(int number) {
        this.number = number;
    }

    public static PieceFormat numbered(int number) {
        if (number < V3.number || number > V5.number) {
            throw Corruption.found("it says it is of format %d, but this release reads formats 3 to 5", number);
        }
        return values()[number - V3.number];
    }

    public int number() {
        return number;
    }
}
