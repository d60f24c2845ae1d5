package org.trixel.piece.codec;

/** The formats of a piece that this release reads. It writes only the last. {@code docs/reference/storage-format.md} describes both. */
public enum PieceFormat {
    /** Blocks lie patch by patch. */
    V3(3),
    /** Blocks lie layer by layer, with their bounds, and may have differences. The directory has pages with boxes. */
    V4(4);

    private final int number;

    PieceFormat(int number) {
        this.number = number;
    }

    public static PieceFormat numbered(int number) {
        if (number != V3.number && number != V4.number) {
            throw Corruption.found("it says it is of format %d, but this release reads formats 3 and 4", number);
        }
        return number == V3.number ? V3 : V4;
    }

    public int number() {
        return number;
    }
}
