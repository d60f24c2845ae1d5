/**
 * The commands that create datasets and change their contents. Read {@link org.trixel.cli.dataset.IngestCommand} first.
 */
package org.trixel.cli.dataset;
