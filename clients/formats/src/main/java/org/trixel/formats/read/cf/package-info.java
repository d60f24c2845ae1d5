/**
 * Interprets a file's arrays by the CF (Climate and Forecast) conventions, and by the rules of products that depart
 * from them: which arrays are latitude, longitude and time, which values are missing, and how they are packed. Where a
 * file could mean two things it is refused with a remedy, never guessed at. {@code docs/reference/files.md} gives the rules.
 * Start at {@code CfFile}.
 */
package org.trixel.formats.read.cf;
