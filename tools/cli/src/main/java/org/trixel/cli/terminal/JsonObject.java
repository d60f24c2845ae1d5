package org.trixel.cli.terminal;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A part of a command's answer whose keys in JSON are not known until it runs. */
public interface JsonObject {
    Map<String, ? extends @Nullable Object> members();

    /** A record's members, in a new map. */
    static Map<String, @Nullable Object> membersOf(Record record) {
        return JsonAnswer.membersOf(record);
    }
}
