package org.trixel.node.process;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Configures the logging of a Trixel process, the libraries' too. Call {@link #forServer} or {@link #forClient} before
 * anything makes a logger. Logs go to standard error, and {@code TRIXEL_LOG} (error, warn, info, debug) changes the
 * level. A server logs to {@code TRIXEL_LOG_FILE} instead if that is set, and rotates that file.
 */
public final class Logging {
    /**
     * Bounds a node's log to 64 MiB; its cost was not measured. Unset by default, since a supervisor collects standard
     * error. Set it where nothing rotates that (journal/decisions/stored-state.md has the problem).
     */
    public static final String FILE_VARIABLE = "TRIXEL_LOG_FILE";

    private static final long MAX_FILE_BYTES = 32 << 20;

    private Logging() {}

    public static void forServer() {
        Optional.ofNullable(System.getenv(FILE_VARIABLE)).map(Path::of).ifPresent(Logging::sendTo);
        System.setErr(escaping(System.err));
        configure("info");
        // It logs a stack trace for each call that is cancelled while we write to it.
        setDefault("log.io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler", transportLevel("error"));
        setDefault("log.org.eclipse.jetty", transportLevel("warn"));
        setDefault("log.org.apache.ratis", level("warn"));
        setDefault("log.org.apache.ratis.thirdparty", transportLevel("warn"));
        // These warn of every failed call, several times a second for each voter that is down. See 'status' instead.
        for (String caller : List.of("GrpcLogAppender", "GrpcServerProtocolService", "GrpcServerProtocolClient")) {
            setDefault("log.org.apache.ratis.grpc.server." + caller, level("error"));
        }
    }

    /** A client says what a user needs to know in its own words. */
    public static void forClient() {
        configure("off");
        if (isDetailed()) {
            LoggerFactory.getLogger(Logging.class).debug("gRPC stays at info, since it would log the tokens.");
        }
    }

    /** Drops all that is logged from now on, unless {@code TRIXEL_LOG} is set. */
    public static void end() {
        if (System.getenv("TRIXEL_LOG") == null) {
            // The logger holds on to this stream, so replacing it would not do.
            System.err.close();
        }
    }

    private static void sendTo(Path file) {
        try {
            System.setErr(new PrintStream(new RotatingLog(file, MAX_FILE_BYTES), true, StandardCharsets.UTF_8));
        } catch (IOException e) {
            System.err.println("The log stays here, since " + FILE_VARIABLE + " cannot be written: " + e);
        }
    }

    /** A log has clients' words, and is read on a terminal. */
    static PrintStream escaping(PrintStream log) {
        return new PrintStream(log, true, log.charset()) {
            // Both kinds of println come here too.
            @Override
            public void print(@Nullable String text) {
                super.print(ControlCharacters.escape(String.valueOf(text)));
            }
        };
    }

    private static void configure(String defaultLevel) {
        setDefault("defaultLogLevel", level(defaultLevel));
        setDefault("log.io.grpc", transportLevel(defaultLevel));
        // The settings in jHDF's jar would choose standard output, which belongs to the command.
        setDefault("logFile", "System.err");
        setDefault("showDateTime", "true");
        if (!level(defaultLevel).equals("off")) {
            // It loads the locale's calendar data, which is 3% of a short command.
            setDefault("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        }
        setDefault("showThreadName", "false");
        setDefault("showShortLogName", "true");
        // gRPC logs through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    private static String level(String otherwise) {
        return System.getenv().getOrDefault("TRIXEL_LOG", otherwise);
    }

    /** Below info, gRPC, its Netty and Jetty log the headers of every call, and so the tokens. */
    private static String transportLevel(String otherwise) {
        return isDetailed() ? "info" : level(otherwise);
    }

    private static boolean isDetailed() {
        return level("").equalsIgnoreCase("debug") || level("").equalsIgnoreCase("trace");
    }

    private static void setDefault(String key, String value) {
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + key, value);
    }
}
