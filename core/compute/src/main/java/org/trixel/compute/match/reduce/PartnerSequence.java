package org.trixel.compute.match.reduce;

/**
 * An ordered sequence of partners, or of totals of partners, of which any run can be added to {@link PartnerTotals}. It
 * lets a {@link RunReducer} treat cells and its own block totals alike.
 */
public interface PartnerSequence {
    /** Adds a run that is not empty, its end excluded, to one target. */
    void addTo(PartnerTotals totals, int target, int from, int to);
}
