package org.trixel.formats.read.python;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * One of a small pool of Python processes, which last as long as this JVM. Each may hold several files open, and answers
 * one request at a time, as {@code trixel_readers/__main__.py} describes. Thread-safe.
 */
final class PythonProcess {
    private static final int MAX_PROCESSES = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);
    private static final List<PythonProcess> POOL = new ArrayList<>();
    static final ObjectMapper JSON = new ObjectMapper();

    private final Process process;
    private final DataInputStream replies;

    /** Guarded by the pool. */
    private int openFiles;

    private PythonProcess(Process process) {
        this.process = process;
        replies = new DataInputStream(process.getInputStream());
    }

    /** The least busy one, until it is {@link #release released}. Empty if Python or its libraries cannot be had. */
    static Optional<PythonProcess> acquire() throws IOException {
        synchronized (POOL) {
            POOL.removeIf(each -> !each.process.isAlive());
            if (POOL.size() < MAX_PROCESSES && POOL.stream().allMatch(each -> each.openFiles > 0)) {
                if (Installation.SCRIPT.isEmpty()) {
                    return Optional.empty();
                }
                Process started = Installation.run(Installation.SCRIPT.get(), "serve");
                Runtime.getRuntime().addShutdownHook(new Thread(started::destroyForcibly));
                POOL.add(new PythonProcess(started));
            }
            PythonProcess chosen = Collections.min(POOL, Comparator.comparingInt(each -> each.openFiles));
            chosen.openFiles++;
            return Optional.of(chosen);
        }
    }

    /** For a request that is about no open file. The subject is what needs Python, as a refusal says. */
    static byte[] askAny(String subject, Map<String, ?> request) {
        PythonProcess process;
        try {
            process = acquire().orElseThrow(() -> new UnreadableFile("%s %s", subject, PythonFile.NEEDS_PYTHON));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        try {
            return process.ask(request);
        } finally {
            process.release();
        }
    }

    void release() {
        synchronized (POOL) {
            openFiles--;
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** Throws {@link UnreadableFile} if the request is refused, or if a library ends the process. */
    synchronized byte[] ask(Map<String, ?> request) {
        boolean isInStep = false;
        try {
            process.getOutputStream().write(JSON.writeValueAsBytes(request));
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
            boolean isRefusal = replies.readBoolean();
            byte[] reply = new byte[replies.readInt()];
            replies.readFully(reply);
            isInStep = true;
            if (isRefusal) {
                throw new UnreadableFile("%s", new String(reply, StandardCharsets.UTF_8));
            }
            return reply;
        } catch (IOException _) {
            throw UnreadableFile.damaged("the library that reads it crashed, on this file or on another that was open");
        } finally {
            if (!isInStep) {
                process.destroyForcibly().onExit().join();
            }
        }
    }

    /** The libraries are installed when this class is first used, so a failure to do so is not repeated for each file. */
    private static final class Installation {
        static final Optional<Path> SCRIPT = Optional.ofNullable(System.getProperty("trixel.home"))
                .map(home -> Path.of(home, "scripts", "readers.sh"))
                .filter(Installation::installs);

        private static boolean installs(Path script) {
            try {
                return run(script, "install").onExit().join().exitValue() == 0;
            } catch (IOException _) {
                return false;
            }
        }

        static Process run(Path script, String verb) throws IOException {
            return new ProcessBuilder("bash", script.toString(), verb)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
        }
    }
}
