/** The general path, which scans any job and is the oracle for the fast paths. Read {@code PlainScanner} first. */
package org.trixel.compute.plain;
