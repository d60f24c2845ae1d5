package org.trixel.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * Resolves the data folders that a node's configuration names. The node creates any that is missing, so a path that was
 * meant for a shell would put its data on the wrong disk. A folder that exists may have any name.
 */
final class DataFolders {
    private static final Pattern FOR_A_SHELL = Pattern.compile("^~|^\\$|/\\$");
    private static final Pattern PATTERN = Pattern.compile("[*?\\[{]");
    private static final Pattern SEVERAL = Pattern.compile("[\\s,;]/|\\s~");

    private DataFolders() {}

    static Path dir(Path base, String text) {
        return check(
                "dir",
                base.resolve(text),
                text,
                FOR_A_SHELL,
                "Nothing expands '~' or variables here. Write the whole path.");
    }

    static Path disk(Path base, String text) {
        if (text.isBlank() || text.lines().count() > 1) {
            throw new TrixelException(ErrorCode.BAD_ARGUMENT, "Each of 'disks' must be the path of a folder.");
        }
        Path path = base.resolve(text).toAbsolutePath().normalize();
        var _ = check("disks", path, text, SEVERAL, "Give each disk an entry of its own, as in [/mnt/a, /mnt/b].");
        var _ = check("disks", path, text, PATTERN, "Nothing expands patterns here. List each disk.");
        return check("disks", path, text, FOR_A_SHELL, "Nothing expands '~' or variables here. Write the whole path.");
    }

    private static Path check(String key, Path path, String text, Pattern mistake, String advice) {
        if (mistake.matcher(text).find()
                && mistake.matcher(missingPart(path.toAbsolutePath())).find()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'%s' names the folder '%s', which does not exist. %s If you do mean that name, create the folder.",
                    key,
                    text,
                    advice);
        }
        return path;
    }

    private static String missingPart(Path path) {
        Path found = path;
        while (found.getParent() != null && Files.notExists(found)) {
            found = found.getParent();
        }
        return found.relativize(path).toString();
    }
}
