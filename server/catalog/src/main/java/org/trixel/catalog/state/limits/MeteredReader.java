package org.trixel.catalog.state.limits;

import java.util.Optional;
import org.trixel.catalog.store.StoreKey;
import org.trixel.catalog.store.StoreReader;

/**
 * A {@link StoreReader} that charges an {@link EntryBudget} for each row that it reads, before the row is parsed.
 * Commands read through one, which {@code StateTransition} gives them.
 */
public record MeteredReader(StoreReader store, EntryBudget budget) implements StoreReader {
    @Override
    public Optional<byte[]> get(StoreKey key) {
        Optional<byte[]> value = store.get(key);
        budget.chargeRead(key.length() + (long) value.map(bytes -> bytes.length).orElse(0));
        return value;
    }

    @Override
    public void scan(StoreKey from, StoreKey to, Visitor visitor) {
        budget.chargeRead(from.length());
        store.scan(from, to, (key, value) -> {
            budget.chargeRead(key.length() + (long) value.length);
            return visitor.visit(key, value);
        });
    }
}
