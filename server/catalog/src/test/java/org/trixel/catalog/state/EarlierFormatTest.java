package org.trixel.catalog.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.trixel.catalog.Samples;
import org.trixel.catalog.state.tables.CatalogTable;
import org.trixel.catalog.store.KeyValueStore;
import org.trixel.catalog.store.RocksStore;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.v1.Entry;

/**
 * Until an upgrade is final, this release must do with each entry exactly what the earlier one does. Each resource has every
 * row, log included, that a release (517434b7 for format 6, 7c17572e for 7, a0abe263 for 8, 2dd909028 for 9) stored for the
 * fuzzer's valid commands of all kinds, and for repeats of them. They never change.
 */
class EarlierFormatTest {
    private static final HexFormat HEX = HexFormat.of();

    @ParameterizedTest
    @ValueSource(ints = {6, 7, 8, 9})
    void aLogOfAnEarlierFormatGivesTheSameRowsAsItDidThen(int format, @TempDir Path folder) throws IOException {
        List<String> then;
        try (InputStream text = new GZIPInputStream(
                Resources.getResource("state-format-" + format + ".hex.gz").openStream())) {
            then = new String(text.readAllBytes(), UTF_8).lines().toList();
        }
        List<String> now = new ArrayList<>();
        KeyValueStore store = new RocksStore(folder.resolve("state"));
        try (CatalogReplica replica = new CatalogReplica(store, Samples.federation(5, 5, 5), 10_000, () -> {})) {
            replica.setFoundingFormat(() -> format);
            for (String row : then) {
                if (row.startsWith(hexOf(CatalogTable.RECENT_ENTRIES.key))) {
                    replica.apply(Entry.parseFrom(HEX.parseHex(row.substring(row.indexOf(' ') + 1))));
                }
            }
            store.scan(
                    StoreKey.of((byte) 0),
                    StoreKey.of(Byte.MAX_VALUE),
                    (key, value) -> now.add(hexOf(key) + " " + HEX.formatHex(value)));
        }

        assertThat(now).isNotEmpty().containsExactlyElementsOf(then);
    }

    private static String hexOf(StoreKey key) {
        return HEX.formatHex(key.toByteString().toByteArray());
    }
}
