package org.trixel.client;

/** What an ingest does with a granule that has the name of a stored one, but none of its times. */
public enum Namesakes {
    /** It is most likely another granule, so the ingest is refused. */
    REFUSE,
    REPLACE
}
