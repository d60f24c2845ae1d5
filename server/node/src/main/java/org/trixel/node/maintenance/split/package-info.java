/**
 * Splitting of hot tiles, like the splitting of hot shards in a database: measures each tile's size and scan load,
 * finds those that are too large or too busy, estimates ways to divide them, and places the children. Start with
 * {@link org.trixel.node.maintenance.split.AutomaticSplitter}. This package only begins a split: repair fills the
 * children, and {@code MapSwitchover} puts them into use.
 */
package org.trixel.node.maintenance.split;
