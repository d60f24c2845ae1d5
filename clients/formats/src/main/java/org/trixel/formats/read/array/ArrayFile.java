package org.trixel.formats.read.array;

import java.io.Closeable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * An open file of any format, seen as named arrays with attributes. Each format's reader produces one, and
 * {@code CfFile} interprets it; nothing here knows what the attributes mean.
 *
 * @param groupAttributes by each group's path, as {@link FileArray#group} gives it, so the global ones are under a
 *     slash. They may be read only when asked for.
 */
public record ArrayFile(
        String format,
        List<FileArray> arrays,
        Supplier<Map<String, ArrayAttributes>> groupAttributes,
        Closeable resource)
        implements Closeable {
    public ArrayAttributes globalAttributes() {
        return groupAttributes.get().getOrDefault("/", new ArrayAttributes(Map.of()));
    }

    /** Those of a group and of all above it, of which the nearest counts. xarray puts a dataset's own on its group. */
    public ArrayAttributes attributesSeenFrom(String group) {
        var seen = new HashMap<String, List<Object>>();
        new TreeMap<>(groupAttributes.get()).forEach((path, attributes) -> {
            if (group.startsWith(path)) {
                seen.putAll(attributes.values());
            }
        });
        return new ArrayAttributes(seen);
    }

    @Override
    public void close() throws IOException {
        resource.close();
    }
}
