/**
 * The accumulators of each group, and how they become aggregates. Read {@code StatePlan} first, and then
 * {@code Moments}.
 */
package org.trixel.compute.state;
