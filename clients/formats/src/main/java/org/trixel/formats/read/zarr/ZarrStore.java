package org.trixel.formats.read.zarr;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Opens a Zarr store of version 2 or 3, in a local folder, as an {@link ArrayFile}, by walking its groups. If the store
 * has consolidated metadata, a copy that lacks any of the metadata files listed there is refused.
 */
public final class ZarrStore {
    private static final int MAX_GROUP_DEPTH = 16;
    private static final Pattern GDAL_SYSTEM = Pattern.compile("(?:ID\\[\"EPSG\",(\\d{1,6})]])?</SRS>");
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final Path root;
    private final boolean isVersion3;
    private final List<FileArray> arrays = new ArrayList<>();
    private final Map<String, ArrayAttributes> groups = new TreeMap<>();

    private ZarrStore(Path root) {
        this.root = root;
        isVersion3 = Files.exists(root.resolve("zarr.json"));
    }

    public static ArrayFile open(Path root) throws IOException {
        var store = new ZarrStore(root);
        if (!store.isGroup(root)) {
            throw new UnreadableFile(
                    "it is a folder, but not a Zarr group. Name the files in it, or the store's top folder");
        }
        store.addGroup(root, "/", 0);
        store.checkComplete();
        store.settleDefaultFills();
        store.addGdalsCoordinateSystem();
        return new ArrayFile(store.isVersion3 ? "Zarr v3" : "Zarr v2", store.arrays, () -> store.groups, () -> {});
    }

    private void addGroup(Path folder, String group, int depth) throws IOException {
        if (depth > MAX_GROUP_DEPTH) {
            throw UnreadableFile.damaged("its groups have no end");
        }
        groups.put(
                group,
                ZarrArray.attributesOf(
                        isVersion3 ? json(folder, "zarr.json").path("attributes") : json(folder, ".zattrs")));
        List<Path> children;
        try (Stream<Path> listing = Files.list(folder)) {
            children = listing.filter(Files::isDirectory).sorted().toList();
        }
        for (Path child : children) {
            if (isGroup(child)) {
                addGroup(child, group + child.getFileName() + "/", depth + 1);
            } else if (Files.exists(child.resolve(isVersion3 ? "zarr.json" : ".zarray"))) {
                ZarrArray array = isVersion3
                        ? new ZarrV3Array(child, json(child, "zarr.json"))
                        : new ZarrV2Array(child, json(child, ".zarray"), json(child, ".zattrs"));
                arrays.add(array.describe(group, child.getFileName().toString()));
            }
        }
    }

    /** A writer of version 3 that marks missing cells by an attribute, as xarray does, means nothing by a fill of 0. */
    private void settleDefaultFills() {
        if (isVersion3 && arrays.stream().anyMatch(array -> array.attributes().has("_FillValue"))) {
            arrays.replaceAll(array -> array.attributes()
                                    .number(ArrayAttributes.ZARR_FILL, 0)
                                    .orElse(1)
                                    .doubleValue()
                            == 0
                    ? array.with(array.attributes().without(ArrayAttributes.ZARR_FILL))
                    : array);
        }
    }

    /** GDAL keeps that of a raster of several bands in a file of its own. */
    private void addGdalsCoordinateSystem() throws IOException {
        Path sidecar = root.resolve("pam.aux.xml");
        if (!Files.exists(sidecar)) {
            return;
        }
        List<Integer> codes = GDAL_SYSTEM
                .matcher(Files.readString(sidecar, StandardCharsets.ISO_8859_1))
                .results()
                .map(found -> found.group(1) == null ? 0 : Integer.parseInt(found.group(1)))
                .distinct()
                .toList();
        if (codes.size() == 1) {
            var system = new ArrayAttributes(Map.of("_CRS", ArrayAttributes.UNREADABLE))
                    .with(ArrayAttributes.EPSG, codes.getFirst());
            arrays.replaceAll(array ->
                    array.dimensions().size() == 3 && !array.attributes().has("_CRS")
                            ? array.with(array.attributes().overriddenBy(system))
                            : array);
        }
    }

    /** Consolidated metadata, where there is some, shows whether a partial copy lacks whole arrays or attributes. */
    private void checkComplete() throws IOException {
        JsonNode listed = isVersion3 ? json(root, "zarr.json").path("consolidated_metadata") : json(root, ".zmetadata");
        for (var entry : listed.path("metadata").properties()) {
            String file = entry.getKey() + (isVersion3 ? "/zarr.json" : "");
            if (!entry.getValue().isEmpty() && !Files.exists(root.resolve(file))) {
                throw UnreadableFile.damaged(file + " is listed but absent");
            }
        }
    }

    private boolean isGroup(Path folder) throws IOException {
        return isVersion3
                ? json(folder, "zarr.json").path("node_type").asText().equals("group")
                : Files.exists(folder.resolve(".zgroup"));
    }

    private static JsonNode json(Path folder, String name) throws IOException {
        Path file = folder.resolve(name);
        JsonNode content = Files.exists(file) ? JSON.readTree(file.toFile()) : JSON.createObjectNode();
        if (!content.isObject()) {
            throw UnreadableFile.damaged(file + " is not a JSON object");
        }
        return content;
    }
}
