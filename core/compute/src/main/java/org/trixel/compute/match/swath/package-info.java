/**
 * The {@code nearest}, {@code radius} and {@code trixel} matches with a swath as the partner. Read {@code SwathNearest}
 * and {@code SwathReducer} first.
 */
package org.trixel.compute.match.swath;
