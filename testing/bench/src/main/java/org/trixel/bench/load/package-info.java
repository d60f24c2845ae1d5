/** Loads synthetic datasets into a federation, and measures what ingests cost. Start at {@code ArchiveLoader}. */
package org.trixel.bench.load;
