/**
 * Every match but {@code cell} with a rectilinear or curvilinear grid as the partner. Read {@code GridMatcher} first.
 */
package org.trixel.compute.match.grid;
