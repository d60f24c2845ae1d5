package org.trixel.formats.read;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.trixel.formats.read.array.ArrayFile;
import org.trixel.formats.read.array.FileBytes;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.grib.Grib2File;
import org.trixel.formats.read.hdf5.Hdf5File;
import org.trixel.formats.read.netcdf3.Netcdf3File;
import org.trixel.formats.read.reading.Reading;
import org.trixel.formats.read.reading.ReadingKey;
import org.trixel.formats.read.zarr.ZarrStore;
import org.trixel.model.time.Durations;

/**
 * Detects a file's format from its magic bytes, never from its name, and opens it with that format's reader. A folder
 * is taken to be a Zarr store. Formats that are recognised but not read, such as HDF4 and TIFF, are refused with the
 * command that converts them.
 */
final class FormatDetector {
    private static final int HEAD_BYTES = 256;
    private static final String HDF4 = "\016\003\023\001";
    private static final List<String> TIFFS = List.of("II*\0", "MM\0*", "II+\0", "MM\0+");

    /** Gzip, bzip2, zip, xz, zstd and compress. */
    private static final List<String> ARCHIVES =
            List.of("\037\213", "BZh", "PK\3\4", "\3757zXZ", "(\265/\375", "\037\235");

    private FormatDetector() {}

    static ArrayFile open(Path path, Reading reading) throws IOException {
        if (Files.isDirectory(path)) {
            return ZarrStore.open(path);
        }
        if (!Files.isRegularFile(path)) {
            throw new UnreadableFile(
                    Files.exists(path)
                            ? "it is not a plain file. Save it as one"
                            : "there is no such file. Check the path");
        }
        var bytes = new FileBytes(path);
        try {
            return open(path, bytes, reading);
        } catch (Throwable e) {
            bytes.close();
            throw e;
        }
    }

    /** Whether or not that format is read. An index or a note may mention GRIB, but has no edition after it. */
    static boolean isOfKnownFormat(Path path) throws IOException {
        try (var bytes = new FileBytes(path)) {
            String head = headOf(bytes);
            return Stream.of(List.of("CDF\1", "CDF\2", "CDF\5", HDF4), TIFFS, ARCHIVES)
                            .flatMap(List::stream)
                            .anyMatch(head::startsWith)
                    || head.matches("(?s).*GRIB...[\1\2].*")
                    || Hdf5File.recognises(bytes)
                    || Grib2File.followsHeader(bytes);
        }
    }

    private static String headOf(FileBytes bytes) throws IOException {
        return new String(bytes.read(0, Math.min(HEAD_BYTES, bytes.size())), StandardCharsets.ISO_8859_1);
    }

    private static ArrayFile open(Path path, FileBytes bytes, Reading reading) throws IOException {
        String head = headOf(bytes);
        if (head.startsWith("CDF\1") || head.startsWith("CDF\2")) {
            return Netcdf3File.open(path, bytes);
        }
        if (head.startsWith("CDF\5")) {
            throw new UnreadableFile("it is CDF-5, which Trixel does not read. Convert it with `nccopy -k netCDF-4`");
        }
        if (Hdf5File.recognises(bytes)) {
            return Hdf5File.open(bytes);
        }
        if (ARCHIVES.stream().anyMatch(head::startsWith)) {
            throw new UnreadableFile("it is compressed or archived as a whole. Unpack it first");
        }
        if (head.startsWith(HDF4)) {
            throw new UnreadableFile("it is HDF4, which Trixel does not read. Convert it with `h4tonccf_nc4`");
        }
        if (TIFFS.stream().anyMatch(head::startsWith)) {
            throw new UnreadableFile(
                    "it is TIFF, which Trixel does not read. Convert it with `gdal_translate -of netCDF -co WRITE_LONLAT=YES`");
        }
        if (head.contains("GRIB") || Grib2File.followsHeader(bytes)) {
            return Grib2File.open(
                    path, bytes, reading.get(ReadingKey.ACCUMULATION).map(Durations::parse));
        }
        throw new UnreadableFile(
                head.isEmpty()
                        ? "it is empty. Copy or download it again"
                        : "it is not NetCDF, HDF5, Zarr or GRIB2. Convert it to one of those");
    }
}
