package org.trixel.client;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Map;

/** Where a user's clients keep what they remember between runs, by the XDG convention. */
public final class StateFolder {
    /** Nothing can be read or written under it. */
    static final Path NONE = Path.of("/dev/null");

    private StateFolder() {}

    /** For what a client can do without: {@link #NONE} if the environment names no usable folder. */
    public static Path ifAny(Map<String, String> environment) {
        try {
            Path folder = of(environment);
            return folder.isAbsolute() ? folder : NONE;
        } catch (InvalidPathException _) {
            return NONE;
        }
    }

    public static Path of(Map<String, String> environment) {
        String home = environment.getOrDefault("HOME", System.getProperty("user.home"));
        String state = environment.getOrDefault("XDG_STATE_HOME", "");
        return (state.isEmpty() ? Path.of(home, ".local", "state") : Path.of(state)).resolve("trixel");
    }
}
