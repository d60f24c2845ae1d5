package org.trixel.model.federation;

/**
 * The version gates: each behaviour that a node of an earlier release would misread, with the federation's format from
 * which it is in use. A number here never changes, since stored logs and snapshots depend on it. Fields of messages need
 * no entry: they carry the mark {@code since_format}, which {@code FormatGate} reads.
 */
public enum Feature {
    ABSENT_MEMBERS(7),
    BACKUPS(7),
    BULK_INGESTS(7),
    /** A proposer checks a manifest's receipts, and the log holds its verdict. */
    CHECKED_RECEIPTS(7),
    EXPORTS(7),
    /** The history's hash also covers the rows that each entry wrote. */
    HISTORY_OF_EFFECTS(7),
    /** Jobs can be listed and cancelled. */
    JOB_LISTS(7),
    /** Partials name their regions, and a result may be cut in space first. */
    NEWER_PARTIALS(7),
    PLACED_TIMELESS_TILES(7),
    RESTORABLE_DROPS(7),
    /** A step that is stamped at its end counts in the period that it covers, and a region holds the pole. */
    RULES_OF_STAMPS(7),
    SAVES(7),
    /** An entry can name other proposals. */
    SHARED_CONFIRMATIONS(7),
    SHARED_REGION_FILES(7),
    SNAPSHOT_NAMES_OF_CREATIONS(7),
    TAGS(7),
    /** An empty answer stands for an uncut piece. An earlier node would store it. */
    UNCUT_MARKS(7),
    /** Users, their rights and the audit. */
    USERS(7),

    /** A cancelled save is not committed, and a failed first save leaves no dataset. */
    ATOMIC_SAVES(8),
    /** The catalog itself works out what the author of a command may do. */
    AUTHOR_RIGHTS(8),
    COMPACTION_RECORDS(8),
    /** A backup's holds follow cells into compacted batches, and every node can take held pieces from another. */
    FOLLOWING_HOLDS(8),
    /** A founding entry carries a join. An earlier release would derive that entry without it. */
    FOUNDERS_JOIN(8),
    INSTALLATION_LOOKS_AHEAD(8),
    RECOVERY_WITH_HISTORY(8),
    REMOVED_PREDECESSORS(8),
    /** The rules of jobs for holes in regions, zonal means, and instants beside means. */
    RULES_OF_HOLES(8),
    STAND_INS(8),
    /** A job's signed address names the token that it was made with. */
    TOKENS_IN_ADDRESSES(8),
    /** Slots move until the sites are whole, however many there are. */
    WHOLE_SITES(8),

    ALLOWANCES(9),
    CELL_READS(9),
    COMBINERS(9),
    /** The catalog holds every entry to the copy rule of the next seats. */
    EARLY_COPY_RULE(9),
    FINISHED_GROUPS(9),
    FLOAT_PLANES(9),
    HEALTH_NEWS(9),
    /** Before this, every dataset has base tiles. */
    LONG_TILES(9),
    /** One call fetches the starts of many pieces. */
    PREFETCHED_PIECES(9),
    /** A scan's answer counts the cells that it reused. An earlier merger would ignore that. */
    REUSE_IN_ANSWERS(9),
    /** The rules of jobs for the labels of levels, and for longitudes. */
    RULES_OF_LABELS(9),

    LONG_CHUNKS(10),
    QUORUM_READS(10),
    /** Racks, and a rate of repairs that can be changed. */
    RACKS(10),
    SPARED_LEADER(10),

    /** A dataset that was altered is kept, even if its first save fails. */
    ALTERED_BEFORE_FIRST_SAVE(11),
    /** Ingests are taken only from readers of files that are not known to misread. */
    PRESENT_READERS(11),
    /** A {@code noleap} step of any length that is stamped with its end, 1 March, counts on 28 February. */
    RULES_OF_LEAP_DAYS(11);

    /** The last format that this release runs. */
    public static final int NEWEST_FORMAT = 11;

    private final int since;

    Feature(int since) {
        this.since = since;
    }

    /** The first format that has it. */
    public int since() {
        return since;
    }

    public boolean isIn(int format) {
        return format >= since;
    }
}
