package org.trixel.formats.read.reading;

import com.google.common.base.Joiner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayAttributes;
import org.yaml.snakeyaml.Yaml;

/**
 * What is known of a file's product, from {@code products.yaml}: entries of its reading, and the names that are
 * harmless in it. That file explains its own keys.
 */
public final class ShippedReading {
    private static final List<Map<String, Object>> ALL = load();

    private final List<Map<String, Object>> products;

    private ShippedReading(List<Map<String, Object>> products) {
        this.products = products;
    }

    /** Of every product whose marks the file has. */
    public static ShippedReading of(ArrayAttributes global) {
        List<String> readable = global.readableNames();
        return new ShippedReading(ALL.stream()
                .filter(product -> entriesOf(product, "when").entrySet().stream()
                        .allMatch(mark -> readable.contains(mark.getKey())
                                && global.text(mark.getKey()).contains(mark.getValue())))
                .toList());
    }

    public List<String> names() {
        return products.stream()
                .filter(product -> product.containsKey("when"))
                .map(product -> String.valueOf(product.get("product")))
                .toList();
    }

    /** Whether any of its products has such an entry, as {@code grid: true}. */
    public boolean has(String trait) {
        return products.stream()
                .anyMatch(product -> product.getOrDefault(trait, false).equals(true));
    }

    public List<String> list(String name) {
        return products.stream()
                .flatMap(product -> ((List<?>) product.getOrDefault(name, List.of())).stream())
                .map(String.class::cast)
                .toList();
    }

    /** Whatever the user has said comes first. */
    public void fillIn(ReadingDraft draft) {
        for (Map<String, Object> product : products) {
            entriesOf(product, "reading").forEach((name, shipped) -> {
                ReadingKey key = ReadingKey.named(name);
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

    private static Map<String, String> entriesOf(Map<String, Object> product, String name) {
        var entries = new HashMap<String, String>();
        ((Map<?, ?>) product.getOrDefault(name, Map.of()))
                .forEach((key, value) -> entries.put(
                        key.toString(),
                        value instanceof Map<?, ?> pairs
                                ? Joiner.on(',').withKeyValueSeparator('=').join(pairs)
                                : value.toString()));
        return entries;
    }

    /** Not through Jackson, whose mapper is slow to set up for a short command. */
    private static List<Map<String, Object>> load() {
        try (var text = ShippedReading.class.getResourceAsStream("products.yaml")) {
            return new Yaml().load(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
