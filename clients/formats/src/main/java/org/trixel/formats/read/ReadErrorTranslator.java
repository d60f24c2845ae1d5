package org.trixel.formats.read;

import com.google.common.base.Throwables;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.trixel.formats.read.array.UnreadableFile;
import org.trixel.formats.read.cf.AbsentVariable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The error boundary of the readers. It turns any failure in reading a file, whether a reader's own refusal or a
 * library's exception, into a {@link TrixelException} that names the file and a remedy.
 */
record ReadErrorTranslator(Path file) {

    interface Attempt<T> {
        T run() throws IOException;
    }

    /** Errors are caught too: the libraries allocate and recurse as far as a damaged file tells them to. */
    <T> T run(Attempt<T> reading) {
        try {
            return reading.run();
        } catch (TrixelException e) {
            throw e;
        } catch (AbsentVariable e) {
            throw new TrixelException(ErrorCode.SCHEMA_MISMATCH, "%s %s.", file, e.getMessage());
        } catch (IOException
                | RuntimeException
                | OutOfMemoryError
                | StackOverflowError
                | AssertionError
                | LinkageError e) {
            List<Throwable> causes = Throwables.getCausalChain(e);
            if (causes.stream().anyMatch(ClosedByInterruptException.class::isInstance)) {
                throw TrixelException.interrupted();
            }
            Throwable telling = causes.stream()
                    .filter(UnreadableFile.class::isInstance)
                    .findFirst()
                    .orElse(causes.getLast());
            throw new TrixelException(ErrorCode.BAD_FILE, "Cannot read %s: %s.", file, explain(telling)).causedBy(e);
        }
    }

    private String explain(Throwable cause) {
        return switch (cause) {
            case UnreadableFile refusal -> refusal.getMessage();
            case AccessDeniedException _ -> "permission is denied. Make it readable";
            // Some libraries take a file's name only as text.
            case FileNotFoundException _
            when file.toString().contains("\uFFFD") -> "its path is not text in this shell's locale. Rename it";
            case EOFException _ -> "it is truncated. Copy or download it again";
            case OutOfMemoryError _ ->
                "it asks for more memory than there is. It may be damaged; if not, rewrite it with smaller chunks";
            case LinkageError _ ->
                "a library that it needs does not load here (%s). Rewrite it with zlib compression".formatted(cause);
            // A library fails in the same way on a damaged file as on a sound one that it does not understand.
            default ->
                ("its structure is not understood (%s). If other software reads it, rewrite it as plain NetCDF-4, with"
                                + " `nccopy -k netCDF-4` for example; if not, copy or download it again")
                        .formatted(Objects.requireNonNullElse(
                                cause.getMessage(), cause.getClass().getSimpleName()));
        };
    }
}
