package org.trixel.model.file;

import java.nio.file.OpenOption;

/** Opens a file past the page cache, as {@code O_DIRECT} does. */
public final class DirectIo {
    public static final OpenOption OPTION = find();

    private DirectIo() {}

    /** Naming its class would bring a warning that cannot be suppressed. */
    private static OpenOption find() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("This JDK has no direct I/O", e);
        }
    }
}
