/**
 * A dataset's reading: the stored answers to how its files become cells. This package holds it as data, with its file
 * format and the readings that are shipped for common products. The package {@code cf} fills it in and carries it out.
 */
package org.trixel.formats.read.reading;
