package org.trixel.cli.terminal;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Supplier;
import org.trixel.model.error.ErrorCode;

/** Where a command speaks. Standard output gets its one answer; all else goes to standard error. */
public record Terminal(PrintWriter out, PrintWriter err, boolean wantsJson) {

    /** Loaded only by commands that print JSON. */
    private static final class Json {
        static final ObjectMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
                .build();
    }

    private record Failure(String code, String message) {}

    /** @param json records and maps; a record's {@code cellsScanned} becomes {@code cells_scanned} */
    public void answer(Object json, Supplier<String> text) {
        out.println(wantsJson ? toJson(json) : text.get());
        out.flush();
    }

    public void note(String message) {
        err.println(message);
        err.flush();
    }

    /** Returns the exit status. */
    public int fail(ErrorCode code, String message) {
        note("trixel: " + message);
        if (wantsJson) {
            answer(Map.of("error", new Failure(code.name(), message)), () -> "");
        }
        return code.exitStatus();
    }

    private static String toJson(Object value) {
        try {
            return Json.MAPPER.writeValueAsString(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
