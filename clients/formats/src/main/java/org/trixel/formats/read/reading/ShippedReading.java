package org.trixel.formats.read.reading;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.trixel.formats.read.array.ArrayAttributes;

/**
 * What is known of a file's product, from {@code products.yaml}: entries of its reading, and the names that are
 * harmless in it. That file explains its own keys.
 */
public final class ShippedReading {
    private static final JsonNode ALL = load();

    private final List<JsonNode> products;

    private ShippedReading(List<JsonNode> products) {
        this.products = products;
    }

    /** Of every product whose marks the file has. */
    public static ShippedReading of(ArrayAttributes global) {
        List<String> readable = global.readableNames();
        return new ShippedReading(ALL.valueStream()
                .filter(product -> product.path("when")
                        .propertyStream()
                        .allMatch(mark -> readable.contains(mark.getKey())
                                && global.text(mark.getKey())
                                        .contains(mark.getValue().asText())))
                .toList());
    }

    public List<String> names() {
        return products.stream()
                .filter(product -> product.has("when"))
                .map(product -> product.path("product").asText())
                .toList();
    }

    /** Whether its positions stay where they are, which a file of one step cannot show. */
    public boolean isGrid() {
        return products.stream().anyMatch(product -> product.path("grid").asBoolean());
    }

    public List<String> list(String name) {
        return products.stream()
                .flatMap(product -> product.path(name).valueStream())
                .map(JsonNode::asText)
                .toList();
    }

    /** Whatever the user has said comes first. */
    public void fillIn(ReadingDraft draft) {
        for (JsonNode product : products) {
            product.path("reading").forEachEntry((name, value) -> {
                ReadingKey key = ReadingKey.named(name);
                String shipped = ReadingFile.textOf(value);
                draft.settle(
                        key,
                        draft.settled()
                                .get(key)
                                .map(own ->
                                        key.kind() == ReadingKey.Kind.CHOICE_BY_VARIABLE ? shipped + "," + own : own)
                                .orElse(shipped));
            });
        }
    }

    private static JsonNode load() {
        try {
            return ReadingFile.YAML.readTree(
                    Resources.toByteArray(Resources.getResource(ShippedReading.class, "products.yaml")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
