package org.trixel.formats.read.reading;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** A {@link Reading} as the YAML file that {@code inspect --write-reading} drafts and {@code --reading} takes. */
public final class ReadingFile {
    private static final YAMLMapper YAML = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER, YAMLGenerator.Feature.SPLIT_LINES)
            .build();

    private static final String HEADING = "# A reading, for `trixel dataset create NAME --like FILE --reading THIS`.\n";

    private ReadingFile() {}

    public static Reading read(Path file) {
        JsonNode root;
        try (var text = new UnicodeReader(Files.newInputStream(file))) {
            root = YAML.readTree(text);
        } catch (JsonProcessingException e) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "The reading %s is not sound YAML: %s", file, e.getOriginalMessage());
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_FILE, "The reading %s does not exist, or may not be read.", file)
                    .causedBy(e);
        }
        if (!root.isObject() && !root.isMissingNode()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "The reading %s must have lines like 'time: valid_time'.", file);
        }
        var options = new HashMap<String, String>();
        root.forEachEntry((key, value) -> options.put(key, textOf(value)));
        return Reading.of(options);
    }

    /** Replaces only an earlier draft, so that swapped arguments cannot destroy a file of data. */
    public static void write(ReadingDraft draft, Path file) {
        try {
            if (Files.isRegularFile(file) && !isDraft(file)) {
                throw new FileAlreadyExistsException(file.toString(), null, "it exists, and is no draft");
            }
            Files.writeString(file, textOf(draft));
        } catch (IOException e) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Cannot write %s. Name another file.", e.getMessage())
                    .causedBy(e);
        }
    }

    /** Lists and mappings are taken as the items of an entry. */
    private static String textOf(JsonNode value) {
        if (value.isObject()) {
            return value.propertyStream()
                    .map(pair -> pair.getKey() + "=" + textOf(pair.getValue()))
                    .collect(Collectors.joining(","));
        }
        return value.isArray()
                ? value.valueStream().map(ReadingFile::textOf).collect(Collectors.joining(","))
                : value.asText("");
    }

    private static boolean isDraft(Path file) throws IOException {
        try (var bytes = Files.newInputStream(file)) {
            return HEADING.startsWith(new String(bytes.readNBytes(HEADING.length()), StandardCharsets.UTF_8));
        }
    }

    private static String textOf(ReadingDraft draft) throws IOException {
        Reading reading = draft.withProposals();
        var text = new StringBuilder(HEADING)
                .append(
                        "# Replace each ? with a choice. For a line that begins with #, the file's conventions decide.\n");
        draft.doubts().forEach(doubt -> text.append('\n').append(comment("CHECK: " + doubt + ".")));
        Map<String, String> found = reading.pairs(ReadingKey.FOUND);
        for (ReadingKey key : ReadingKey.ofUsers()) {
            Optional<String> value = reading.get(key);
            text.append('\n')
                    .append(comment(key.help()))
                    .append(
                            value.isPresent()
                                    ? YAML.writeValueAsString(Map.of(key.toString(), value.get()))
                                    : comment(key + ": "
                                            + found.getOrDefault(key.toString(), "")
                                                    .replace(" + ", ",")));
        }
        return text.toString();
    }

    /** A name from a file must not end the comment, and so become an entry. */
    private static String comment(String text) {
        return "# " + text.replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", " ").strip() + "\n";
    }
}
