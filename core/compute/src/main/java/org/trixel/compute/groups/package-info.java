/** Where the row engine's totals by column go: the groups of a grid's rows, as runs. Read {@code GroupSink} first. */
package org.trixel.compute.groups;
