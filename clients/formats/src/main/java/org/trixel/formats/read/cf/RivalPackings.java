package org.trixel.formats.read.cf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileArray;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Looks for anything that calls itself a packing of an array, other than the one that is used. Numbers of other names are
 * {@link Leftovers}.
 *
 * <p>Names are matched as their words in lower case, with a space between them.
 */
final class RivalPackings {
    private static final String CORE = "scal(e|ing)|offset|slope|intercept|multipl|divis|\\bgains?\\b";
    private static final Pattern CORE_NAME = Pattern.compile(CORE);
    private static final Pattern PACKING_NAME = Pattern.compile(
            CORE
                    + "|factor|coef|calib|conver[st]|divide|bias|bzero|\\b(scl|sf|fac|mult|div|off|offs|ofs|cal|lsb|(un)?pack(ed|ing)?)\\b");
    private static final Pattern RULE_NAME = Pattern.compile(CORE + "|equation|formula|conver[st]|\\b(un)?pack");
    private static final Pattern RULE_TEXT = Pattern.compile("(?i)\\d|\\blog");
    private static final Pattern NUMBER_TEXT = Pattern.compile("[-+.\\[( ]*\\d.*");
    private static final Pattern ADDEND_NAME = Pattern.compile("offset|intercept|bias|zero|\\b(off|offs|ofs)\\b");
    private static final Pattern EXPONENT_NAME = Pattern.compile("decimal|binary|exponent|power");

    /** These speak of something else, even where they speak of a scale. */
    private static final Pattern OTHER_SUBJECT = Pattern.compile("^(grib|orig )|missing|fill|nodata|undetect"
            + "|^node offset$|downscal|\\b(valid|actual) (range|min|max)"
            + "|\\b(bad|err|error|uncertainty|nt|time|utc|display|plot|colou?r|colorbar|map|projection)\\b");

    /** Beside counts these are suspect whatever their type, and whatever else the name says. */
    private static final Pattern STEP_NAME = Pattern.compile(
            "\\b(quantum|increment|exponent|decimals|step size|per (count|dn|bit)|zero (level|point)|unit value)\\b");

    /** As a comment may have it: "divide by 10", "scaled by 100" or "stored * 0.01". */
    private static final Pattern RULE_IN_PROSE =
            Pattern.compile("(?i)\\b(?:(?:multipl|divid|scal)\\w* (?:\\w+ ){0,3}(?:by|with)"
                    + "|scal\\w*[ _]factor(?: of| is)?|(?:stored|raw|dn|count|value)s? ?[*/])[ :=]*(?:a factor of )?(?!1(?:\\.0*)?(?![\\d.e]))\\.?\\d"
                    + "|\\d ?\\* ?(?:stored|raw|dn|count|value)");

    /** Outside an array's own attributes, a name must have only these words, beside the array's name. */
    private static final Set<String> PLAIN_WORDS = Set.of(
            "scale",
            "scaling",
            "factor",
            "scalefactor",
            "add",
            "offset",
            "addoffset",
            "slope",
            "intercept",
            "gain",
            "multiplier",
            "divisor",
            "divide",
            "multiply",
            "packing",
            "data",
            "value");

    private final ArrayFile file;
    private final FileArray array;
    private final List<String> ownWords;

    /** Whether its numbers may be counts, as those of a flag or a time are not. */
    private final boolean mayBeCounts;

    private final boolean isField;

    RivalPackings(ArrayFile file, FileArray array) {
        this.file = file;
        this.array = array;
        ArrayAttributes given = array.attributes();
        ownWords = wordsOf(array.name());

        mayBeCounts = !array.numbers().type().isFloat()
                && !given.has("flag_values")
                && !given.has("flag_masks")
                && !(given.readableNames().contains("units") && TimeUnits.resembles(given.text("units")));
        isField = !array.isAxis() && !array.dimensions().isEmpty();
    }

    static boolean isNamedAsPacking(String name) {
        return TimeWords.say(name, PACKING_NAME);
    }

    boolean isFieldOfCounts() {
        return isField && mayBeCounts;
    }

    /** The array's own attributes, and those of the groups around it that may be its packing. The nearest wins. */
    ArrayAttributes attributes() {
        var all = new HashMap<>(array.attributes().values());
        if (array.attributes().has("scale_factor") && array.attributes().has("add_offset")) {
            return array.attributes();
        }
        Map<String, ArrayAttributes> groups = file.groupAttributes().get();
        for (String group = array.group(); isField && !group.isEmpty(); group = ArrayDirectory.parentOf(group)) {
            for (String place : List.of(group, group + "what/")) {
                groups.getOrDefault(place, new ArrayAttributes(Map.of()))
                        .values()
                        .forEach((name, value) -> {
                            if (speaksOfThisArray(name)) {
                                all.putIfAbsent(name, value);
                            }
                        });
            }
        }
        return new ArrayAttributes(all);
    }

    /** @param used the array's attributes in CF's terms */
    void checkNone(ArrayAttributes used, List<String> chosen) {
        if (array.attributes().has("grid_mapping_name")) {
            return;
        }
        boolean isWhole = used.has("scale_factor") && (used.has("add_offset") || used.has(ValueDecoder.STORED_OFFSET));
        ArrayAttributes all = attributes();
        var rivals = new ArrayList<String>();
        for (String name : new TreeSet<>(all.values().keySet())) {
            boolean isUsed = chosen.contains(name)
                    || (array.attributes().has(name) && (name.equals("scale_factor") || name.equals("add_offset")));
            if (!isUsed && isRival(all, name, used, isWhole)) {
                rivals.add("the attribute " + name);
            }
        }
        for (FileArray other : isField && !isWhole ? file.arrays() : List.<FileArray>of()) {
            if (other.dimensions().size() < array.dimensions().size()
                    && other.group().equals(array.group())
                    && !other.isAxis()
                    && other.holdsNumbers()
                    && speaksOfThisArray(other.name())) {
                rivals.add("the variable " + other.name());
            }
        }
        if (!rivals.isEmpty()) {
            throw new UnreadableFile(
                    "%s may be a packing, and products apply those in different ways. If value = stored * SCALE +"
                            + " OFFSET, name those attributes with `--packing SCALE,OFFSET`; if it is no packing, give"
                            + " `--packing usual`; or else replace it with CF's scale_factor and add_offset",
                    String.join(" or ", rivals));
        }
    }

    private boolean isRival(ArrayAttributes all, String name, ArrayAttributes used, boolean isWhole) {
        String words = String.join(" ", wordsOf(name));
        // Sentinel-5P gives its floats factors that lead to other units than their own.
        if (OTHER_SUBJECT.matcher(words).find() || (array.numbers().type().isFloat() && words.contains("convert to"))) {
            return false;
        }
        if (ArrayAttributes.UNREADABLE.equals(all.values().get(name))) {
            return CORE_NAME.matcher(words).find();
        }
        List<Number> numbers = all.numbers(name);
        if (numbers.isEmpty()) {
            String text = all.text(name);
            boolean isRule = RULE_NAME.matcher(words).find()
                    && mayBeCounts
                    && RULE_TEXT.matcher(text).find();
            boolean isProse = mayBeCounts
                    && isField
                    && !used.has("scale_factor")
                    && !words.contains("history")
                    && (RULE_IN_PROSE.matcher(text).find()
                            || (words.endsWith("factor")
                                    && NUMBER_TEXT.matcher(text).matches()));
            return isProse
                    || (isWhole
                            ? isRule && text.toLowerCase(Locale.ROOT).startsWith("log")
                            : isRule
                                    || (CORE_NAME.matcher(words).find()
                                            && NUMBER_TEXT.matcher(text).matches()));
        }
        if (PACKING_NAME.matcher(words).find()) {
            return numbers.stream().anyMatch(number -> !changesNothing(words, number, used));
        }
        if (!mayBeCounts || !isField || isWhole || name.startsWith("_")) {
            return false;
        }
        // Whole numbers cannot resolve a fraction.
        boolean isFineStep = !used.has("scale_factor")
                && words.matches("resolution|precision")
                && numbers.getFirst().doubleValue() % 1 != 0;
        return (isFineStep || STEP_NAME.matcher(words).find())
                && numbers.stream().anyMatch(number -> !changesNothing(words, number, used));
    }

    /** It is neutral, or says again what is used. */
    private static boolean changesNothing(String words, Number number, ArrayAttributes used) {
        if (EXPONENT_NAME.matcher(words).find()) {
            return number.doubleValue() == 0;
        }
        return ADDEND_NAME.matcher(words).find()
                ? number.doubleValue() == 0 || repeats(number, used, "add_offset")
                : number.doubleValue() == 1 || repeats(number, used, "scale_factor");
    }

    private static boolean repeats(Number number, ArrayAttributes used, String name) {
        return used.number(name, 0)
                .filter(own -> own.floatValue() == number.floatValue())
                .isPresent();
    }

    /** As {@code rain_scale} does of {@code rain}, and {@code Slope} of any counts. */
    private boolean speaksOfThisArray(String name) {
        var words = new ArrayList<>(wordsOf(name));
        boolean namesIt = !ownWords.isEmpty() && ownWords.stream().allMatch(words::remove);
        List<String> rest = namesIt ? words : wordsOf(name);
        return (namesIt || mayBeCounts)
                && PLAIN_WORDS.containsAll(rest)
                && (CORE_NAME.matcher(String.join(" ", rest)).find() || rest.contains("factor"));
    }

    private static List<String> wordsOf(String name) {
        return TimeWords.split(name).stream().filter(word -> !word.isEmpty()).toList();
    }
}
