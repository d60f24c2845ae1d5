package org.trixel.model.cells;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.trixel.model.dataset.Schema;
import org.trixel.model.time.TimeRange;

/**
 * The unit of replacement: a grid's time step, or a swath's granule. An ingest adds whole units, and a later ingest of
 * the same unit replaces the earlier one wholly.
 */
public sealed interface IngestUnit {
    /** Tells it from its dataset's other units: a step's time, or a hash of a granule's name. */
    default long key() {
        return switch (this) {
            case Step step -> step.time();
            case Granule granule ->
                Hashing.farmHashFingerprint64()
                        .hashString(granule.name(), StandardCharsets.UTF_8)
                        .asLong();
        };
    }

    /** A grid's time step. Its bounds are empty unless the dataset is {@link Schema.Timing#BOUNDED}. */
    record Step(long time, TimeRange bounds) implements IngestUnit {
        /** The one unit of a timeless dataset. */
        public static final Step TIMELESS = at(0);

        /** Bounds that reach further than this are not worth a copy in every bucket. */
        public static final int MAX_BUCKETS_SPANNED = 3;

        public static Step at(long time) {
            return new Step(time, new TimeRange(time, time));
        }

        public boolean isStampedAtEnd() {
            return time == bounds.end() && bounds.length() > 0;
        }

        /** By more than bounds that were observed, or months, differ among the steps of one series. */
        public boolean isMuchLongerThan(long millis) {
            return bounds.length() > millis + millis / 2;
        }

        /** Holds its time and its bounds. */
        public TimeRange span() {
            TimeRange instant = new TimeRange(time, time + 1);
            return bounds.length() == 0 ? instant : instant.span(bounds);
        }

        /** A long step is found by its bounds in a second copy, which lies in timeless tiles, and not in buckets. */
        public boolean isLong(long bucketMillis) {
            return span().length() > MAX_BUCKETS_SPANNED * bucketMillis;
        }
    }

    /** One file of a swath, known by its base name. */
    record Granule(String name) implements IngestUnit {
        /**
         * Whether a file of a stored granule's name may hold the same cells anew, by the spans of their times. A reprocessed
         * one may begin a little later. But the next one may share an end with it, or a few scans.
         *
         * @param times empty if it has no cell
         */
        public static boolean mayBeNewEdition(TimeRange stored, Optional<TimeRange> times) {
            return times.filter(stored::overlaps)
                    .filter(own -> own.start() == stored.start() || own.start() < stored.end() - 1)
                    .filter(own -> own.intersection(stored).length()
                            >= Math.ceilDiv(Math.min(own.length(), stored.length()), 10))
                    .isPresent();
        }
    }
}
