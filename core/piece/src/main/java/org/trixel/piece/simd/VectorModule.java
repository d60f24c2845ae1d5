package org.trixel.piece.simd;

import java.lang.System.Logger.Level;
import jdk.incubator.vector.IntVector;

/**
 * The JDK's Vector API, loaded when it is first wanted. Naming it on the command line would cost every process its
 * start-up cache, and print a warning.
 */
public final class VectorModule {
    private static final String NAME = "jdk.incubator.vector";
    private static final int MIN_BITS = 256;
    private static final boolean IS_USABLE = load() && Width.BITS >= MIN_BITS;

    private VectorModule() {}

    /** No class that names the API may be touched unless this is true. Vectors then have 256 bits or more. */
    public static boolean isUsable() {
        return IS_USABLE;
    }

    private static boolean load() {
        try {
            if (ModuleLayer.boot().findModule(NAME).isEmpty()) {
                Class.forName("jdk.internal.module.Modules")
                        .getMethod("loadModule", String.class)
                        .invoke(null, NAME);
            }
            return true;
        } catch (ReflectiveOperationException e) {
            System.getLogger(VectorModule.class.getName())
                    .log(Level.INFO, "Scans will be slower, since the Vector API cannot be loaded: " + e);
            return false;
        }
    }

    private static final class Width {
        static final int BITS = IntVector.SPECIES_PREFERRED.vectorBitSize();
    }
}
