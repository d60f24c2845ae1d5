package org.trixel.cluster.process;

import java.util.List;
import org.slf4j.bridge.SLF4JBridgeHandler;

/**
 * Sends all logging, the libraries' too, to standard error. Call one of these before anything makes a logger.
 * {@code TRIXEL_LOG} (error, warn, info, debug) changes the level.
 */
public final class Logging {
    private Logging() {}

    public static void forServer() {
        configure("info");
        // It logs a stack trace for each call that is cancelled while we write to it.
        setDefault("log.io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler", level("error"));
        setDefault("log.org.apache.ratis", level("warn"));
        // These warn of every failed call, several times a second for each voter that is down. See 'status' instead.
        for (String caller : List.of("GrpcLogAppender", "GrpcServerProtocolService", "GrpcServerProtocolClient")) {
            setDefault("log.org.apache.ratis.grpc.server." + caller, level("error"));
        }
    }

    /** A client says what a user needs to know in its own words. */
    public static void forClient() {
        configure("off");
    }

    /** Drops all that is logged from now on, unless {@code TRIXEL_LOG} is set. */
    public static void end() {
        if (System.getenv("TRIXEL_LOG") == null) {
            // The logger holds on to this stream, so replacing it would not do.
            System.err.close();
        }
    }

    private static void configure(String defaultLevel) {
        setDefault("defaultLogLevel", level(defaultLevel));
        // The settings in jHDF's jar would choose standard output, which belongs to the command.
        setDefault("logFile", "System.err");
        setDefault("showDateTime", "true");
        setDefault("dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
        setDefault("showThreadName", "false");
        setDefault("showShortLogName", "true");
        // gRPC logs through java.util.logging.
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
    }

    private static String level(String otherwise) {
        return System.getenv().getOrDefault("TRIXEL_LOG", otherwise);
    }

    private static void setDefault(String key, String value) {
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + key, value);
    }
}
