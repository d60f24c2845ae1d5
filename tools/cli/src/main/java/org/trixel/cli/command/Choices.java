package org.trixel.cli.command;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.stream.Collectors;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/** Reads an argument that names one of a few constants, in lower case. */
public final class Choices {
    private Choices() {}

    public static String wordFor(Enum<?> choice) {
        return Ascii.toLowerCase(choice.name());
    }

    public static <E extends Enum<E>> E parse(String kind, String word, List<E> choices) {
        return choices.stream()
                .filter(choice -> wordFor(choice).equals(word))
                .findFirst()
                .orElseThrow(() -> new TrixelException(
                        ErrorCode.BAD_ARGUMENT,
                        "'%s' is no %s. Give one of: %s.",
                        word,
                        kind,
                        choices.stream().map(Choices::wordFor).collect(Collectors.joining(", "))));
    }
}
