package org.trixel.simulation.jvm;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.reflect.ClassPath;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.simulation.clock.Clock;

/**
 * Builds the command line of a JVM for simulation, having first passed the project's classes and the JDK's timed waits
 * through the {@link Rewriter}.
 */
public final class SimulatedJvm {
    private final Path jdk;
    private final Path classes;

    public SimulatedJvm(Path folder) throws IOException {
        jdk = folder.resolve("java.base");
        classes = folder.resolve("classes");
        rewriteJdk();
        for (ClassPath.ClassInfo type :
                ClassPath.from(ClassLoader.getSystemClassLoader()).getAllClasses()) {
            rewrite(type);
        }
    }

    public ProcessBuilder command(Class<?> main, List<String> options, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--patch-module=java.base=" + jdk,
                "--add-exports=java.base/" + Clock.class.getPackageName() + "=ALL-UNNAMED",
                "--add-opens=java.base/java.lang=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                // Otherwise the threads of killed processes would never be collected.
                "-Djdk.trackAllThreads=false",
                // Otherwise the kernels would start a thread in whichever schedule makes their 5,000th use.
                "-Dtrixel.vectors=never",
                // All identity hashes are equal, so no table's order depends on them. Enums and messages use them too.
                "-XX:+UnlockExperimentalVMOptions",
                "-XX:hashCode=2",
                "-XX:+UseSerialGC",
                "-XX:CICompilerCount=2",
                "-Xmn256m",
                "-Xmx512m",
                // Small enough that tasks queue for memory, and are begun again with more.
                "-Dtrixel.assumedHeapBytes=100000000",
                "--class-path=" + classes + File.pathSeparator + System.getProperty("java.class.path")));
        command.addAll(options);
        command.add(main.getName());
        command.addAll(arguments);
        if (Boolean.getBoolean("setsid")) {
            // Linux may divide a busy machine's cores among sessions, and all these JVMs would get one node's share.
            command.addFirst("setsid");
        }
        return new ProcessBuilder(command);
    }

    private void rewriteJdk() throws IOException {
        Path base = Path.of(URI.create("jrt:/java.base"));
        // Set.of and Map.of salt their order with the clock.
        Stream<Path> others = Stream.of("java/lang/VirtualThread.class", "java/util/ImmutableCollections.class")
                .map(base::resolve);
        try (Stream<Path> concurrent = Files.walk(base.resolve("java/util/concurrent"))) {
            for (Path file : Stream.concat(concurrent, others)
                    .filter(Files::isRegularFile)
                    .toList()) {
                byte[] bytes = Files.readAllBytes(file);
                if (new String(bytes, ISO_8859_1).contains("nanoTime")) {
                    write(jdk.resolve(base.relativize(file).toString()), Rewriter.withVirtualTime(bytes));
                }
            }
        }
    }

    private void rewrite(ClassPath.ClassInfo type) throws IOException {
        String name = type.getName();
        if (name.equals(Clock.class.getName())) {
            write(jdk.resolve(type.getResourceName()), type.asByteSource().read());
        } else if (name.matches("org\\.trixel\\.(?!simulation\\.(?!probe\\.)|.*\\.v1\\.).*")) {
            write(
                    classes.resolve(type.getResourceName()),
                    Rewriter.simulated(type.asByteSource().read()));
        } else if (name.matches(
                "(io\\.grpc\\.Deadline|com\\.github\\.benmanes\\.|com\\.google\\.common\\.).*Ticker.*")) {
            write(
                    classes.resolve(type.getResourceName()),
                    Rewriter.withVirtualTime(type.asByteSource().read()));
        }
    }

    private static void write(Path file, byte[] bytes) throws IOException {
        Files.createDirectories(file.getParent());
        Files.write(file, bytes);
    }
}
