package org.trixel.job.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.Pause;

/** Reads YAML or JSON into {@link Field}s, in bounded time and memory whatever the text. */
public final class JobText {
    private static final int LONGEST_TEXT = 256 * 1024;
    private static final int DEEPEST_NESTING = 8;
    private static final int BYTES_PER_FIELD = 200;
    private static final JsonFactory JSON = new JsonFactory();
    private static final YAMLFactory YAML = new YAMLFactory();

    private JobText() {}

    public static Field read(String text) {
        if (text.length() > LONGEST_TEXT) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The job has %,d characters, and the limit is %,d. Split it into several jobs.",
                    text.length(),
                    LONGEST_TEXT);
        }
        try {
            return readEither(text.startsWith("\uFEFF") ? text.substring(1) : text);
        } catch (IOException | IllegalArgumentException e) {
            String reason = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
            throw new TrixelException(ErrorCode.BAD_JOB, "The job is not valid YAML or JSON: %s", reason).causedBy(e);
        }
    }

    /** JSON is nearly YAML, but may be indented with tabs. */
    private static Field readEither(String text) throws IOException {
        if (text.stripLeading().startsWith("{")) {
            try {
                return readDocument(JSON, text);
            } catch (JsonProcessingException _) {
                // YAML may start with a brace too.
            }
        }
        return readDocument(YAML, text);
    }

    private static Field readDocument(JsonFactory format, String text) throws IOException {
        try (JsonParser parser = format.createParser(text)) {
            parser.nextToken();
            Field root = readValue(parser, "", 0);
            if (parser.nextToken() != null) {
                throw root.refusal("a second document follows the first. Give each job a file of its own.");
            }
            return root;
        }
    }

    private static Field readValue(JsonParser parser, String path, int depth) throws IOException {
        MemoryAccount.current().add(MemoryUse.TEXT, BYTES_PER_FIELD + 2L * path.length());
        Pause.offer();
        Field absent = new Field(path, null);
        if (depth > DEEPEST_NESTING) {
            throw absent.refusal("this is nested more deeply than any part of a job. Check the indentation.");
        }
        if (parser instanceof YAMLParser yaml && yaml.isCurrentAlias()) {
            throw absent.refusal("YAML aliases (*%s) are not accepted. Write the value out.", parser.getText());
        }
        return switch (parser.currentToken()) {
            case null -> absent;
            case VALUE_NULL -> absent;
            case START_OBJECT -> new Field(path, readMembers(parser, path, depth));
            case START_ARRAY -> new Field(path, readItems(parser, path, depth));
            default -> new Field(path, parser.getText());
        };
    }

    private static Map<String, Field> readMembers(JsonParser parser, String path, int depth) throws IOException {
        Map<String, Field> members = new LinkedHashMap<>();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String key = parser.currentName();
            parser.nextToken();
            Field member = readValue(parser, Field.pathTo(path, shortened(key)), depth + 1);
            if (members.put(key, member) != null) {
                throw member.refusal("this key is given twice. Remove or rename one.");
            }
        }
        return Collections.unmodifiableMap(members);
    }

    private static List<Field> readItems(JsonParser parser, String path, int depth) throws IOException {
        List<Field> items = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY && parser.hasCurrentToken()) {
            items.add(readValue(parser, path, depth + 1));
        }
        return List.copyOf(items);
    }

    /** Every field below a key repeats it in its path. */
    private static String shortened(String key) {
        return Ascii.truncate(key, 64, "...");
    }
}
