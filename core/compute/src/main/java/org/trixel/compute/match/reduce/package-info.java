/** Reduces the many partners of a driving cell to one value, exactly. Read {@code PartnerTotals} first. */
package org.trixel.compute.match.reduce;
