package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Optional;

/**
 * The variables that the user says give position and time, where the file does not say.
 *
 * @param time none, one variable with CF's units, or date fields from the year down
 */
public record Hints(Optional<String> latitude, Optional<String> longitude, List<String> time) {}
