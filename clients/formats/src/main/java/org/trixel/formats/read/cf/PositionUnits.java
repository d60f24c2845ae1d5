package org.trixel.formats.read.cf;

import java.util.regex.Pattern;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Admits a latitude or longitude only if its units are made of the words for plain degrees north or east, or say
 * nothing. The user may vouch for other units with {@code --packing usual}, unless they are plainly wrong.
 */
final class PositionUnits {
    private static final Pattern SILENT =
            Pattern.compile("(?i)|1|-|none|n/?a|unknown|(no[_ ]?units?)|(unit|dimension)less");
    private static final Pattern NORTHWARD = madeOf("n|north(ward)?|lat(itude)?", "(-90|0)TO90|EITHER90");
    private static final Pattern EASTWARD = madeOf("e|east(ward)?|lon(g|gitude)?", "(-180|0)TO180|0TO360|EITHER180");

    /** A smaller unit, or degrees with a factor: by a word, by an operator, or just before them. */
    private static final Pattern PART_OF_A_DEGREE = Pattern.compile(
            "(?i)(arc|angular)[_ -]?(min|sec).*|(m|milli|micro|centi|deci)[_ -]?deg.*|.*(ten|hundred|thousand|million)th.*deg.*"
                    + "|(?=.*deg)(?=.*\\d).*([*^]|[/x] *10).*"
                    + "|(?!1(\\.0*)? *deg|0-90 *deg)[\\d.]+([-+]\\d\\d?|e[-+]?\\d+)? *deg.*");

    /** Any mention of west or south, but not beside the opposite or a sign, as in "degrees (west is negative)". */
    private static final Pattern BACKWARDS = Pattern.compile("(?is)deg(rees?)?[_ ]?(w|(?-i:(?<=[a-z])S))"
            + "|(?!.*(east|north|neg|minus|<|e ?\\(s\\)|(?<![\\d\\s])\\s*-(90|180) ?[ws]|(?<![a-z])(-(?!\\s*\\d)|[en](?![a-z]))))"
            + ".*(west|south|(?<![a-z])[ws](?![a-z])).*");

    /** Not as in "from 90 degrees south", which is a place. But "0 to 360 degrees west" is a direction. */
    private static final Pattern BACKWARDS_IN_TITLE = Pattern.compile(
            "(?is)(?!.*(negative|minus|east|north|-)).*((360 ?|(?<!\\d ?))deg(rees?)?[_ ]|positive )(west|south).*");

    private static final Pattern RADIANS = TimeWords.anyOf("radians?");

    private PositionUnits() {}

    static void check(CoordinateRole role, String path, ArrayAttributes attributes, PackingChoice packing) {
        String units = attributes.text("units");
        if (units.matches("(?is)rad.*")) {
            throw new UnreadableFile("its %s, %s, is in radians. Convert that to degrees", role, path);
        }
        if (PART_OF_A_DEGREE.matcher(units).matches()) {
            throw new UnreadableFile("its %s, %s, is in %s. Convert that to degrees", role, path, units);
        }
        if (BACKWARDS.matcher(units).matches() || isTitledBackwards(attributes)) {
            throw new UnreadableFile(
                    "its %s, %s, counts westward or southward. Change its sign, and make its units degrees_east or degrees_north",
                    role, path);
        }
        boolean isLatitude = role == CoordinateRole.LATITUDE;
        boolean isSilent = SILENT.matcher(units).matches();
        boolean isPlain = isSilent
                ? !TimeWords.say(attributes.text("long_name"), RADIANS)
                : (isLatitude ? NORTHWARD : EASTWARD).matcher(units).matches();
        if (!isPlain && !packing.isUsual()) {
            throw new UnreadableFile(
                    "its %s, %s, is in '%s', which is not known to mean %s. Convert that to degrees, and give it those"
                            + " units; or if it is in plain %4$s already, give --packing usual",
                    role, path, isSilent ? "radians" : units, isLatitude ? "degrees_north" : "degrees_east");
        }
    }

    /** The usual units settle it, whatever a title says. */
    private static boolean isTitledBackwards(ArrayAttributes attributes) {
        return !attributes.text("units").matches("(?i).*(east|north|_[en])")
                && (attributes.text("positive").matches("(?i)west|south")
                        || BACKWARDS_IN_TITLE
                                .matcher(attributes.text("long_name"))
                                .matches());
    }

    /** Any of the words and ranges, joined or apart. A hyphen joins only words, since elsewhere it may be a sign. */
    private static Pattern madeOf(String directions, String ranges) {
        String words = "deg(ree)?s?|[°º]|dec(imal)?|dd|arc|angular|of|in|positive|true|geo(detic|graphic)|wgs[ -]?84|";
        String range =
                ranges.replace("TO", "(\\.0+)? ?(-|to|\\.\\.|[,:]) ?\\+?").replace("EITHER", "(\\+/?-|±) ?");
        String between = "([\\s_.,()\\[\\]]|(?<=[a-z])-(?=[a-z])|\\+(?=[a-z]))*+";
        return Pattern.compile("(?i)(1(\\.0*)? *(?=deg))?%s((%s|(%s)(\\.0+)?(?!\\d))%1$s){1,8}"
                .formatted(between, words + directions, range));
    }
}
