package org.trixel.formats.read.cf;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * What the user says of packing, with the option {@code packing}.
 *
 * @param isUsual whether only the attributes that Trixel knows are a packing, whatever others look like
 * @param scale the attribute to multiply by, in the variables that have all that are named
 * @param offset the one to add after that
 */
public record PackingChoice(boolean isUsual, Optional<String> scale, Optional<String> offset) {
    public static final PackingChoice NONE = new PackingChoice(false, Optional.empty(), Optional.empty());

    static PackingChoice of(Reading reading) {
        return reading.get(ReadingKey.PACKING).map(PackingChoice::parse).orElse(NONE);
    }

    public static PackingChoice parse(String option) {
        if (option.equals("usual")) {
            return new PackingChoice(true, Optional.empty(), Optional.empty());
        }
        List<Optional<String>> names = Stream.of(option.split(",", -1))
                .map(name -> Optional.of(name.strip()).filter(given -> !given.isEmpty()))
                .toList();
        if (names.size() > 2 || names.stream().allMatch(Optional::isEmpty)) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "Option 'packing' is '%s'. Write usual, or the names of attributes as SCALE,OFFSET.",
                    option);
        }
        return new PackingChoice(false, names.getFirst(), names.size() == 2 ? names.getLast() : Optional.empty());
    }

    List<String> names() {
        return Stream.concat(scale.stream(), offset.stream()).toList();
    }
}
