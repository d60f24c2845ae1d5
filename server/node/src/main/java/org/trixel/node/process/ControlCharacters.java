package org.trixel.node.process;

/**
 * Output escaping for terminals. Names, units and messages may be another user's words, and a terminal would obey the
 * control characters in them: to hide or forge lines, set its title, or write to the clipboard.
 */
public final class ControlCharacters {
    private ControlCharacters() {}

    /** Spells out each control character but the line feed and the tab, as in {@code \x1b}. */
    public static String escape(String text) {
        StringBuilder escaped = new StringBuilder(text.length());
        for (int i = 0; i < text.length(); i++) {
            char next = text.charAt(i);
            if (Character.isISOControl(next) && next != '\n' && next != '\t') {
                escaped.append("\\x%02x".formatted((int) next));
            } else {
                escaped.append(next);
            }
        }
        return escaped.toString();
    }
}
