/** The serialisation of partials, quantile queries and trixel summaries. Read {@code WireWriter} first. */
package org.trixel.compute.wire;
