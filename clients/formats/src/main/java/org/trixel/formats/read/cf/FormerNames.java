package org.trixel.formats.read.cf;

import com.google.common.collect.Streams;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.FileArray;
import org.trixel.model.dataset.Variable;
import org.trixel.model.dataset.Variable.Dimension;
import org.trixel.model.dataset.Variable.ScalarCoordinate;

/**
 * Lets a dataset of release 0.2 take the next files of its series. That release read HDF5's text as ASCII, and so
 * recorded U+FFFD for each byte of any other letter. It also knew the last of several HDF-EOS fields by their shared name,
 * and recorded a label that every step has once for each step.
 */
final class FormerNames {
    private static final char LOST = '\uFFFD';

    private FormerNames() {}

    /** @param wanted the names of the dataset's variables */
    static List<FileArray> namedAsStored(List<FileArray> arrays, List<String> wanted) {
        return arrays.stream()
                .map(array -> new FileArray(
                        array.group(),
                        wanted.contains(formerNameOf(array)) ? formerNameOf(array) : asStored(array.name(), wanted),
                        array.dimensions(),
                        wanted.contains(formerNameOf(array)) ? withFormerUnits(array.attributes()) : array.attributes(),
                        array.content()))
                .toList();
    }

    /** A GRIB parameter with a name of its own is not known by its centre. */
    private static ArrayAttributes withFormerUnits(ArrayAttributes attributes) {
        return attributes.has(ArrayAttributes.FORMER_UNITS)
                ? attributes
                        .with("units", attributes.text(ArrayAttributes.FORMER_UNITS))
                        .with("coordinates", attributes.text("coordinates").replaceAll("\\S*centre\\S*", ""))
                : attributes;
    }

    private static String formerNameOf(FileArray array) {
        return array.attributes().text(ArrayAttributes.FORMER_NAME);
    }

    static Variable asStored(Variable found, Variable stored) {
        List<String> words = Streams.concat(
                        Stream.of(stored.units()),
                        stored.dimensions().stream().flatMap(each -> Stream.of(each.name(), each.meaning())),
                        stored.scalars().stream().flatMap(each -> Stream.of(each.name(), each.value())))
                .toList();
        return new Variable(
                found.name(),
                asStored(found.units(), words),
                found.dimensions().stream().map(each -> asStored(each, words)).toList(),
                found.scalars().stream()
                        .map(each -> new ScalarCoordinate(asStored(each.name(), words), asStored(each.value(), words)))
                        .map(each -> stored.scalars().stream()
                                .filter(held -> repeats(held, each))
                                .findFirst()
                                .orElse(each))
                        .toList(),
                found.sampling());
    }

    private static Dimension asStored(Dimension found, List<String> words) {
        String meaning = asStored(found.meaning(), words);
        return (meaning.equals(found.meaning()) ? found : new Dimension(found.name(), found.values(), meaning))
                .named(asStored(found.name(), words));
    }

    /** A long list was cut short, and ends in a checksum. */
    private static boolean repeats(ScalarCoordinate held, ScalarCoordinate label) {
        String list = held.value().contains("... #")
                ? held.value().substring(0, held.value().lastIndexOf("... #"))
                : held.value() + ", ";
        String item = label.value() + ", ";
        return held.name().equals(label.name())
                && !label.value().contains(", ")
                && list.startsWith(item)
                && item.repeat(list.length()).startsWith(list);
    }

    private static String asStored(String text, List<String> stored) {
        return stored.stream()
                .filter(word -> word.indexOf(LOST) >= 0)
                .filter(word -> wasReadAs(word, text, StandardCharsets.UTF_8)
                        || wasReadAs(word, text, StandardCharsets.ISO_8859_1))
                .findFirst()
                .orElse(text);
    }

    private static boolean wasReadAs(String word, String text, Charset written) {
        return written.newEncoder().canEncode(text)
                && word.equals(new String(text.getBytes(written), StandardCharsets.US_ASCII));
    }
}
