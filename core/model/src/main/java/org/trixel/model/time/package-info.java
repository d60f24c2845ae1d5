/** Times in the CF calendars, as milliseconds, and lengths of time. Start at {@link Calendar} and {@link TimeRange}. */
package org.trixel.model.time;
