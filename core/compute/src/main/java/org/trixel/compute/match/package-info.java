/**
 * Spatial joins on the general path. {@code JoinMatcher} is their interface, and the subpackages implement it by the
 * partner's geometry.
 */
package org.trixel.compute.match;
