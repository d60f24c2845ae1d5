package org.trixel.cli.terminal;

import java.util.Map;

/** A part of a command's answer whose keys in JSON are not known until it runs. */
public interface JsonObject {
    Map<String, Object> members();
}
