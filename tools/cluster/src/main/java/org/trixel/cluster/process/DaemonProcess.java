package org.trixel.cluster.process;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.node.process.Logging;

/**
 * Starts, finds and stops a JVM that outlives the command that started it. A process id alone is not trusted: the
 * daemon's command line carries a marker, which tells it from an unrelated process that has reused the id, and from its
 * own zombie, which has no command line.
 *
 * @param identity a file that belongs to this daemon alone
 */
public record DaemonProcess(Path identity, Path log) {
    private static final Duration GRACE = Duration.ofSeconds(3);
    private static final Duration KILL_TIMEOUT = Duration.ofSeconds(30);
    private static final int TAIL_BYTES = 3000;

    public Process start(List<String> jvmOptions, Class<?> main, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        // Both become the JVM, pid and all. In a session of its own, it is spared the terminal's Ctrl-C as well.
        command.add(isOnPath("setsid") ? "setsid" : "nohup");
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(marker());
        Optional.ofNullable(System.getProperty("trixel.jvmOptions")).ifPresent(file -> command.add("@" + file));
        command.add("-XX:+ExitOnOutOfMemoryError");
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
        command.addAll(List.of(arguments));
        ProcessBuilder process = new ProcessBuilder(command);
        process.environment().put(Logging.FILE_VARIABLE, log.toAbsolutePath().toString());
        return process.directory(requireNonNull(log.getParent()).toFile())
                .redirectInput(new File("/dev/null"))
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
                .redirectErrorStream(true)
                .start();
    }

    /** The process with that pid, if it is this daemon and has not ended. It may be frozen. */
    public Optional<ProcessHandle> find(long pid) {
        return pid <= 0 ? Optional.empty() : ProcessHandle.of(pid).filter(this::isRunningAs);
    }

    private boolean isRunningAs(ProcessHandle process) {
        return process.info().commandLine().orElse("").contains(marker() + " ");
    }

    private String marker() {
        // In ASCII, since the JDK decodes command lines by the locale.
        return "-Dtrixel.daemon=" + identity.toUri().toASCIIString();
    }

    /** Asks it to end, and kills it if it does not, as a frozen process cannot. Returns when it has gone. */
    public void stop(long pid) {
        find(pid).ifPresent(process -> {
            process.destroy();
            if (!Await.until(GRACE, () -> !isRunningAs(process))) {
                process.destroyForcibly();
            }
            if (!Await.until(KILL_TIMEOUT, () -> !isRunningAs(process))) {
                throw new TrixelException(ErrorCode.INTERNAL, "Process %d (%s) will not end.", pid, identity);
            }
            // Its other threads may hold its files and ports for a moment yet. A zombie never stops being "alive".
            Await.until(Duration.ofSeconds(1), () -> !process.isAlive());
        });
    }

    /** The end of its log, for an error message. */
    public String logTail() {
        try (var file = new RandomAccessFile(log.toFile(), "r")) {
            byte[] tail = new byte[(int) Math.min(file.length(), TAIL_BYTES)];
            file.seek(file.length() - tail.length);
            file.readFully(tail);
            return "The end of " + log + ":\n" + new String(tail, StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            return "Its log, " + log + ", cannot be read.";
        }
    }

    private static boolean isOnPath(String program) {
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
    }
}
