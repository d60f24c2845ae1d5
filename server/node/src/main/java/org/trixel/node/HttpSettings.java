package org.trixel.node;

import com.google.common.base.CharMatcher;
import java.nio.file.Path;
import java.util.Optional;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;

/**
 * The part of a {@link NodeConfig} that is about the node's HTTP port. All of it may be left out.
 *
 * @param certificate the operator's, which browsers and Zarr readers trust; otherwise the node shows its own
 * @param url the base of the addresses that the node hands out, where users know it by another name than its peers do
 */
public record HttpSettings(
        Optional<Integer> port, Optional<Path> certificate, Optional<Path> key, Optional<String> url) {
    public static final int MAX_PORT = 0xffff;
    public static final HttpSettings DEFAULT =
            new HttpSettings(Optional.empty(), Optional.empty(), Optional.empty(), Optional.empty());

    public HttpSettings {
        if (port.filter(number -> number < 1 || number > MAX_PORT).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "'http_port' must be from 1 to 65535, not %d.", port.get());
        }
        if (certificate.isPresent() != key.isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT, "Give both 'http_certificate' and 'http_key', or neither.");
        }
        if (url.filter(text -> !text.matches("https?://[^\\s/?#][^\\s?#]*")).isPresent()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "'http_url' must be like https://oslo-1.example.org:7402, not '%s'.",
                    url.get());
        }
        url = url.map(CharMatcher.is('/')::trimTrailingFrom);
    }

    public static HttpSettings onPort(int port) {
        return new HttpSettings(Optional.of(port), Optional.empty(), Optional.empty(), Optional.empty());
    }
}
