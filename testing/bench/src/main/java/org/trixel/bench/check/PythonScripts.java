package org.trixel.bench.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Runs the scripts in {@code testing/bench/python}, with the interpreter that {@code ./trixel} has set up. */
public final class PythonScripts {
    private PythonScripts() {}

    /** Returns the lines that the script printed. */
    public static List<String> run(String script, Path... arguments) throws IOException {
        Process process =
                start(script, Arrays.stream(arguments).map(Path::toString).toList());
        try (var output = process.inputReader()) {
            List<String> lines = output.lines().toList();
            if (process.waitFor() != 0) {
                throw new TrixelException(
                        ErrorCode.INTERNAL, "testing/bench/python/%s failed; its message is above.", script);
            }
            return lines;
        } catch (InterruptedException e) {
            throw TrixelException.interrupted();
        } finally {
            process.destroy();
        }
    }

    public static Process start(String script, List<String> arguments) throws IOException {
        Path home = Path.of(System.getProperty("trixel.home", "."));
        List<String> command = new ArrayList<>();
        command.add(System.getProperty("trixel.python", "python3"));
        command.add(home.resolve("testing/bench/python").resolve(script).toString());
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment()
                .put("PYTHONPATH", home.resolve("testing/reference").toString());
        return builder.start();
    }
}
