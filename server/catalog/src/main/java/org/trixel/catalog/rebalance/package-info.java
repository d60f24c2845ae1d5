/**
 * Rebalancing: plans the slot moves that give each node its share of the data after nodes join, drain or change weight.
 * It only computes; the node's maintenance controller proposes the moves and sees them through. Read
 * {@link RebalancePlanner} first.
 */
package org.trixel.catalog.rebalance;
