package org.trixel.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.trixel.model.error.ErrorCode;

class TerminalTest {
    @Test
    void anotherUsersControlCharactersAreSpelledOut() {
        StringWriter shown = new StringWriter();
        Terminal terminal = new Terminal(new PrintWriter(shown), new PrintWriter(shown), /* wantsJson= */ false);

        terminal.answer(Map.of(), () -> "µm\t\033]0;title\007\r");
        terminal.fail(ErrorCode.SCHEMA_MISMATCH, (char) 0x9b + "2J");

        assertThat(shown.toString()).isEqualTo("µm\t\\x1b]0;title\\x07\\x0d\ntrixel: \\x9b2J\n");
    }
}
