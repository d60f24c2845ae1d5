/**
 * Reads the formats that only Python has good libraries for, through the package {@code trixel_readers} in processes of
 * its own. Start at {@code PythonFile}.
 */
package org.trixel.formats.read.python;
