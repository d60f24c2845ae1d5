/** The input and output of a scan, and its memory accounting. Read {@code TileInput} and {@code Partial} first. */
package org.trixel.compute.task;
