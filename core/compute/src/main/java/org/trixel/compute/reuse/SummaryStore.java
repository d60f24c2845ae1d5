package org.trixel.compute.reuse;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.Map;

/** A cache of summaries. It may lose any at any time, but never gives other bytes than were put. Thread-safe. */
public interface SummaryStore {
    /** A guess that waits for no disk. */
    boolean mayHave(HashCode key);

    /** Those that it has. */
    Map<HashCode, byte[]> getAll(List<HashCode> keys);

    void putAll(Map<HashCode, byte[]> summaries);
}
