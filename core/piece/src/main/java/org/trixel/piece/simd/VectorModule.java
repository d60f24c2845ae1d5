package org.trixel.piece.simd;

import java.util.Optional;
import jdk.incubator.vector.IntVector;

/**
 * Loads the JDK's incubating Vector API when it is first wanted, unless {@code --add-modules} has already done so.
 *
 * <p>This is the project's only call into a JDK internal, {@code jdk.internal.module.Modules}. The supported way,
 * {@code --add-modules}, keeps linked classes out of the AOT cache, and so slows every start of a node; {@code
 * journal/decisions/vector-module.md} has the measurements. If a later JDK drops the internal, the scalar fallbacks serve, and
 * the log and {@code status} say so.
 */
public final class VectorModule {
    private static final String NAME = "jdk.incubator.vector";
    private static final int MIN_BITS = 256;
    private static final Optional<String> OBSTACLE = load();

    private VectorModule() {}

    /** No class that names the API may be touched unless this is true. Vectors then have 256 bits or more. */
    public static boolean isUsable() {
        return OBSTACLE.isEmpty();
    }

    /** Says why the API is not usable, if it is not. */
    static Optional<String> obstacle() {
        return OBSTACLE;
    }

    private static Optional<String> load() {
        try {
            if (ModuleLayer.boot().findModule(NAME).isEmpty()) {
                Class.forName("jdk.internal.module.Modules")
                        .getMethod("loadModule", String.class)
                        .invoke(null, NAME);
            }
        } catch (ReflectiveOperationException e) {
            return Optional.of("the Vector API cannot be loaded (" + e + ")");
        }
        return Width.BITS >= MIN_BITS
                ? Optional.empty()
                : Optional.of("this processor's vectors have " + Width.BITS + " bits, fewer than " + MIN_BITS);
    }

    /** A class of its own, so that nothing links to the API before it is loaded. */
    private static final class Width {
        static final int BITS = IntVector.SPECIES_PREFERRED.vectorBitSize();
    }
}
