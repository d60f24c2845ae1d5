package org.trixel.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.cli.mosaic.Mosaic;

class FileListingTest {
    @TempDir
    Path folder;

    /** A link to a disk that is not mounted cannot be searched by root either. */
    @Test
    void aWildcardListsWhatItCannotSearch() throws IOException {
        Path file = write("01/rain.nc", "CDF\1");
        Path closed = Files.createSymbolicLink(folder.resolve("02"), Path.of("unmounted"));
        for (String pattern : List.of("*/rain.nc", "**/*.nc", "*/*.nc")) {
            List<FileListing.Listed> files = FileListing.of(List.of(folder.resolve(pattern)));
            assertThat(files).extracting(FileListing.Listed::path).containsExactly(file, closed);
            assertThat(Strays.among(files, _ -> false)).isEmpty();
        }
    }

    @Test
    void aStoreWhoseCopyFailedIsNoStrayAndAnEmptyFolderIsOne() throws IOException {
        Path whole = write("2020.zarr/.zgroup", "{}").getParent();
        Path empty = Files.createDirectory(folder.resolve("2021.zarr"));
        write("2022.zarr/v/0.0", "chunk");
        Path logs = Files.createDirectory(folder.resolve("logs"));
        for (Path argument : List.of(folder, folder.resolve("*"))) {
            List<FileListing.Listed> files = FileListing.of(List.of(argument));
            assertThat(files)
                    .extracting(FileListing.Listed::path)
                    .containsExactly(whole, empty, folder.resolve("2022.zarr"), logs);
            assertThat(Strays.among(files, _ -> false)).containsExactly(logs);
        }
    }

    @Test
    void aMosaicKeepsFailedDownloadsAmongItsTilesAndNamesItsStrays() throws IOException {
        List<Path> tiles = List.of(write("0.dat", "CDF\1"), write("1.dat", "<html>"), write("2.nc.gz", ""));
        Path note = write("README", "A mask");
        assertThat(Mosaic.Tiles.of(List.of(folder))).isEqualTo(new Mosaic.Tiles(tiles, Set.of(note)));
    }

    private Path write(String name, String content) throws IOException {
        MoreFiles.createParentDirectories(folder.resolve(name));
        return Files.writeString(folder.resolve(name), content);
    }
}
