package org.trixel.compute.match.reduce;

/** A sequence of partners, or of totals of partners. */
public interface PartnerSequence {
    /** Adds a run that is not empty, its end excluded, to one target. */
    void addTo(PartnerTotals totals, int target, int from, int to);
}
