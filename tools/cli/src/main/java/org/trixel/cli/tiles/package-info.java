/** The commands that show the tile map and split tiles. Read {@link org.trixel.cli.tiles.MapCommand} first. */
package org.trixel.cli.tiles;
