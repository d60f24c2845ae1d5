package org.trixel.piece.codec;

/** The formats of a piece that this release reads and writes. {@code docs/storage-format.md} describes both. */
public enum PieceFormat {
    /** Blocks lie patch by patch. A federation writes it until its upgrade to the catalog's format 7 is final. */
    V3(3),
    /** Blocks lie layer by layer, with their bounds, and may have differences. The directory has pages with boxes. */
    V4(4);

    public static final PieceFormat NEWEST = V4;

    private static final int FIRST_CATALOG_FORMAT_OF_V4 = 7;

    private final int number;

    PieceFormat(int number) {
        this.number = number;
    }

    /** The newest that every node of a federation can read. */
    public static PieceFormat forCatalogFormat(int catalogFormat) {
        return catalogFormat >= FIRST_CATALOG_FORMAT_OF_V4 ? V4 : V3;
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
