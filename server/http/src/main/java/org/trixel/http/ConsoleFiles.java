package org.trixel.http;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.MimeTypes;

/** Serves the console's static files, which are this module's resources, and D3 from its own jar. They hold no data. */
final class ConsoleFiles {
    private static final Pattern NAME = Pattern.compile("[a-z0-9]+\\.[a-z]+");
    private static final String D3 = "/META-INF/resources/webjars/d3/7.9.0/dist/d3.min.js";

    /** Anyone may ask for them, so all callers share one copy. */
    private final Map<String, byte[]> contents = new ConcurrentHashMap<>();

    void send(HttpCall call, String name) {
        String resource = name.equals("d3.js") ? D3 : "console/" + name;
        URL file = NAME.matcher(name).matches() ? ConsoleFiles.class.getResource(resource) : null;
        if (file == null) {
            call.sendNotFound();
        } else if (call.allows("GET", "HEAD")) {
            call.send(
                    HttpStatus.OK_200,
                    MimeTypes.DEFAULTS.getMimeByExtension(name),
                    contents.computeIfAbsent(name, _ -> read(file)));
        }
    }

    private static byte[] read(URL file) {
        try {
            return Resources.toByteArray(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
