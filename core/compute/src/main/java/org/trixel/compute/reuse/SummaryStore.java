package org.trixel.compute.reuse;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Map;

/** A cache of summaries. It may lose any at any time, but never gives other bytes than were put. Thread-safe. */
public interface SummaryStore {
    /** The most that one call gives, since a scan holds it all together. */
    int MAX_BYTES_AT_ONCE = 4 << 20;

    /** A guess that waits for no disk. */
    boolean mayHave(HashCode key);

    /** Those that it has. */
    Map<HashCode, byte[]> getAll(List<HashCode> keys);

    void putAll(Map<HashCode, byte[]> summaries);
}
