package org.trixel.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.trixel.model.file.DurableFiles;
import org.trixel.model.file.FileStatus;

/**
 * The file {@code label} of a listed disk, which names its node and gives it an id. Everything else that the node writes
 * there goes into a folder that is named by that id, and is made only with the label. So once the disk is unmounted, or
 * another is in its place, every write fails by itself, whether or not anybody has noticed.
 */
record DiskLabel(String node, String id) {
    private static final String FILE = "label";
    private static final String FOLDER = "segments-";
    private static final Pattern TEXT = Pattern.compile("trixel disk 1\nnode (.+)\nid ([0-9a-f-]{36})\n");

    static Optional<DiskLabel> read(Path disk) throws IOException {
        try {
            Matcher text = TEXT.matcher(new String(Files.readAllBytes(disk.resolve(FILE)), UTF_8));
            if (!text.matches()) {
                throw new IOException("its file '" + FILE + "' is damaged, or of a later release");
            }
            return Optional.of(new DiskLabel(text.group(1), text.group(2)));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    /** Labels a new disk, and creates its folder if need be. */
    static DiskLabel create(Path disk, String node) throws IOException {
        DiskLabel label = new DiskLabel(node, UUID.randomUUID().toString());
        Path folder = DurableFiles.createFolder(label.folderOn(disk));
        try {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
            label.writeOn(disk);
        } catch (IOException e) {
            // It is tried again and again, each time with another id. But the label may be there, though unsynced.
            if (read(disk).isEmpty()) {
                Files.delete(folder);
            }
            throw e;
        }
        return label;
    }

    /** The labels that would go with a disk's folders of segments, if it has the file at all. */
    static List<DiskLabel> ofFoldersOn(Path disk, String node) throws IOException {
        if (!FileStatus.exists(disk.resolve(FILE))) {
            return List.of();
        }
        return FileStatus.list(disk).stream()
                .map(entry -> String.valueOf(entry.getFileName()))
                .filter(name -> name.startsWith(FOLDER))
                .map(name -> new DiskLabel(node, name.substring(FOLDER.length())))
                .toList();
    }

    boolean isMisspeltOn(Path disk) throws IOException {
        return !Arrays.equals(Files.readAllBytes(disk.resolve(FILE)), text());
    }

    void writeOn(Path disk) throws IOException {
        DurableFiles.write(disk.resolve(FILE), text());
    }

    private byte[] text() {
        return "trixel disk 1\nnode %s\nid %s\n".formatted(node, id).getBytes(UTF_8);
    }

    Path folderOn(Path disk) {
        return disk.resolve(FOLDER + id);
    }
}
