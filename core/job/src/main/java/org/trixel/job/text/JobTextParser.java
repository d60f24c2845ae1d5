package org.trixel.job.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.work.MemoryAccount;
import org.trixel.model.work.MemoryUse;
import org.trixel.model.work.YieldPoint;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.events.Event;
import org.yaml.snakeyaml.events.NodeEvent;

/** Reads YAML or JSON into {@link JobField}s, in bounded time and memory whatever the text. */
public final class JobTextParser {
    private static final int MAX_TEXT = 256 * 1024;
    private static final int MAX_NESTING = 8;
    private static final int BYTES_PER_FIELD = 200;
    /** A factory that canonicalises keys keeps those of every job that it has read. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build();

    private static final YAMLFactory YAML = new YAMLFactory();

    private JobTextParser() {}

    public static JobField read(String text) {
        if (text.length() > MAX_TEXT) {
            throw new TrixelException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "The job has %,d characters, and the limit is %,d. Split it into several jobs, or put its regions in a file.",
                    text.length(),
                    MAX_TEXT);
        }
        try {
            return readEither(text.startsWith("\uFEFF") ? text.substring(1) : text);
        } catch (IOException | IllegalArgumentException e) {
            String reason = e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage();
            throw new TrixelException(ErrorCode.BAD_JOB, "The job is not valid YAML or JSON: %s", reason).causedBy(e);
        }
    }

    /** What {@link #read} makes of a text, for clients that go on from a job. Every scalar is a string. */
    public static String asJson(String text) {
        return new ObjectMapper().valueToTree(read(text).toMap()).toString();
    }

    /** JSON is nearly YAML, but may be indented with tabs. */
    private static JobField readEither(String text) throws IOException {
        if (text.stripLeading().startsWith("{")) {
            try {
                return readDocument(JSON, text);
            } catch (JsonProcessingException _) {
                // YAML may start with a brace too.
            }
        }
        JobField root = readDocument(YAML, text);
        if (text.contains("&")) {
            checkHasNoAnchor(text, root);
        }
        return root;
    }

    /** An anchor is left out of the text as a tag is, and Jackson does not report that of a scalar. */
    private static void checkHasNoAnchor(String text, JobField root) {
        for (Event event : new Yaml().parse(new StringReader(text))) {
            YieldPoint.offer();
            if (event instanceof NodeEvent node && node.getAnchor() != null) {
                throw root.refusal("YAML anchors (&%s) are not accepted.", shortened(node.getAnchor()));
            }
        }
    }

    private static JobField readDocument(JsonFactory format, String text) throws IOException {
        try (JsonParser parser = format.createParser(text)) {
            parser.nextToken();
            JobField root = readValue(parser, "", 0);
            if (parser.nextToken() != null) {
                throw root.refusal("a second document follows the first. Give each job a file of its own.");
            }
            return root;
        }
    }

    private static JobField readValue(JsonParser parser, String path, int depth) throws IOException {
        MemoryAccount.current().add(MemoryUse.TEXT, BYTES_PER_FIELD + 2L * path.length());
        YieldPoint.offer();
        JobField absent = new JobField(path, null);
        if (depth > MAX_NESTING) {
            throw absent.refusal("this is nested more deeply than any part of a job. Check the indentation.");
        }
        checkIsPlain(parser, absent);
        return switch (parser.currentToken()) {
            case null -> absent;
            case VALUE_NULL ->
                throw absent.refusal("this is missing its value. Give one, or remove the key. If it is the rest of a"
                        + " formula inside braces, put it in quotes.");
            case START_OBJECT ->
                new JobField(
                        path,
                        path.endsWith("group.regions") ? readAsJson(parser, absent) : readMembers(parser, path, depth));
            case START_ARRAY -> new JobField(path, readItems(parser, path, depth));
            default -> new JobField(path, parser.getText());
        };
    }

    /** GeoJSON has its own reader, and its own rules for nesting and nulls, so it is kept as text. */
    private static String readAsJson(JsonParser parser, JobField place) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = JSON.createGenerator(text)) {
            do {
                YieldPoint.offer();
                checkIsPlain(parser, place);
                if (parser.currentToken().isNumeric()) {
                    json.writeNumber(parser.getText());
                } else {
                    json.copyCurrentEvent(parser);
                }
            } while (!json.getOutputContext().inRoot() && parser.nextToken() != null);
        }
        MemoryAccount.current().add(MemoryUse.TEXT, 2L * text.getBuffer().length());
        return text.toString();
    }

    /** YAML takes a first word that begins with ! for a tag, and leaves it out of the text. */
    private static void checkIsPlain(JsonParser parser, JobField place) throws IOException {
        if (!(parser instanceof YAMLParser yaml)) {
            return;
        }
        if (yaml.getTypeId() != null) {
            throw place.refusal("'!' begins a YAML tag, and tags are not accepted. For a negation, write 'not'.");
        }
        if (yaml.isCurrentAlias()) {
            throw place.refusal("YAML aliases (*%s) are not accepted. Write the value out.", parser.getText());
        }
    }

    private static Map<String, JobField> readMembers(JsonParser parser, String path, int depth) throws IOException {
        Map<String, JobField> members = new LinkedHashMap<>();
        while (parser.nextToken() == JsonToken.FIELD_NAME) {
            String key = parser.currentName();
            String memberPath = JobField.pathTo(path, shortened(key));
            checkIsPlain(parser, new JobField(memberPath, null));
            parser.nextToken();
            JobField member = readValue(parser, memberPath, depth + 1);
            if (members.put(key, member) != null) {
                throw member.refusal("this key is given twice. Remove or rename one.");
            }
        }
        return Collections.unmodifiableMap(members);
    }

    private static List<JobField> readItems(JsonParser parser, String path, int depth) throws IOException {
        List<JobField> items = new ArrayList<>();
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
