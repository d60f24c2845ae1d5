/**
 * Online changes to the tile map. {@link org.trixel.node.maintenance.rebalance.Rebalancer} begins moves of slots when
 * nodes come and go, and repair fills the new holders. {@link org.trixel.node.maintenance.rebalance.MapSwitchover}
 * finishes each move or split once completeness proofs show that the data has arrived: read that one first.
 */
package org.trixel.node.maintenance.rebalance;
