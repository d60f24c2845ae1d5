package org.trixel.cluster;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.errorprone.annotations.FormatMethod;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trixel.model.error.ErrorCode;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.federation.MemberSettings;
import org.trixel.model.tile.Tiling;

/**
 * Reads the list of machines that {@code trixel configure} takes: a site and a host on each line, and perhaps a rack, typed
 * by hand or saved from a spreadsheet. Nodes are named after their site, and numbered in order.
 */
public final class HostsFile {
    private static final CharMatcher DELIMITER = CharMatcher.anyOf(",;|");
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.anyOf("\"'\uFEFF"));
    private static final Splitter DELIMITED = Splitter.on(DELIMITER).trimResults(PADDING);
    private static final Splitter TABBED =
            Splitter.on('\t').trimResults(PADDING).omitEmptyStrings();
    private static final Splitter SPACED =
            Splitter.on(CharMatcher.whitespace()).trimResults(PADDING).omitEmptyStrings();
    private static final Pattern SITE_HEADING =
            Pattern.compile("(?i)(site|location|zone|region|dc|data[ _-]?cent(er|re))([ _-]?(name|id))?s?");
    private static final Pattern HOST_HEADING =
            Pattern.compile("(?i)(host|ip|address|fqdn|machine|node|server)([ _-]?(name|ip|addr|address))?s?");
    private static final Pattern RACK_HEADING = Pattern.compile("(?i)rack([ _-]?(name|id|no|number))?s?");
    /** A bare third word might be a second host, or a port. */
    private static final String RACK_PREFIX = "rack=";
    /** A machine may be called "server", but these words only ever stand in a header or a title. */
    private static final Pattern NEVER_A_HOST = Pattern.compile("(?i)host[_-]?(name)?s?|ip|(ip[_-]?)?address");

    private final List<Member> members = new ArrayList<>();
    private final List<String> racks = new ArrayList<>();
    private final Set<String> hosts = new HashSet<>();
    private final int defaultPort;
    private int lineNumber;
    private int width;
    private int rackColumn = -1;
    /** The places of the site and the host, once a header has given them. */
    private List<Integer> columns = List.of();

    private HostsFile(int defaultPort) {
        this.defaultPort = defaultPort;
    }

    /** @param defaultPort for the hosts that are written without one */
    public static Federation federation(List<String> lines, int defaultPort, Tiling tiling) {
        HostsFile file = new HostsFile(defaultPort);
        lines.forEach(file::read);
        if (file.members.isEmpty()) {
            throw new TrixelException(
                    ErrorCode.BAD_ARGUMENT,
                    "No host is listed. Give a line for each: its site, and its name or address.");
        }
        return file.numbered(tiling);
    }

    /** Only once all sites are known, since commands take a node's name or a site's, and no name may be both. */
    private Federation numbered(Tiling tiling) {
        Set<String> taken = members.stream().map(Member::site).collect(Collectors.toCollection(HashSet::new));
        List<Member> named = new ArrayList<>();
        Map<String, String> racksByName = new HashMap<>();
        for (Member member : members) {
            String name = NewNodeSetup.firstNameAt(member.site(), taken);
            taken.add(name);
            racksByName.put(name, racks.get(named.size()));
            named.add(new Member(name, member.site(), member.host(), member.port(), member.raftPort()));
        }
        return new Federation(named, tiling).withRacks(racksByName);
    }

    /** Reads a name or an address, which may have a port. A node also listens on the port after that one. */
    static HostAndPort address(String text, int defaultPort) {
        try {
            HostAndPort address = HostAndPort.fromString(text).withDefaultPort(defaultPort);
            String host = address.getHost();
            boolean isName = host.matches("[\\w.-]+")
                    && !host.matches("[\\d.]+")
                    && URI.create("//" + host).getHost() != null;
            if ((isName || InetAddresses.isInetAddress(host)) && address.getPort() > 0 && address.getPort() < 0xffff) {
                return address;
            }
        } catch (IllegalArgumentException _) {
            // It is refused below.
        }
        throw new TrixelException(
                ErrorCode.BAD_ARGUMENT,
                "A node cannot be at '%s'. Give a host's name or address (a name has only letters, digits, dots and hyphens), and a port from 1 to 65534, either as in "
                        + "10.1.0.7:7400 or with --port.",
                text);
    }

    private void read(String line) {
        lineNumber++;
        String content = line.replaceFirst("#.*", "").strip();
        Splitter splitter = DELIMITER.matchesAnyOf(content) ? DELIMITED : content.contains("\t") ? TABBED : SPACED;
        List<String> fields = splitter.splitToList(content);
        List<Integer> headed = headedColumns(fields);
        if (!headed.isEmpty()) {
            if (columns.isEmpty() && !members.isEmpty()) {
                throw refusal("This header follows other lines. Remove it, or put a # before a title above it.");
            }
            columns = headed;
            width = fields.size();
            rackColumn = Iterables.indexOf(fields, RACK_HEADING.asMatchPredicate()::test);
        } else if (!fields.stream().allMatch(String::isEmpty)) {
            if (!columns.isEmpty() && fields.size() != width) {
                throw refusal("'%s' does not have the %d columns of the header.", content, width);
            }
            Stream<String> chosen =
                    columns.isEmpty() ? fields.stream() : columns.stream().map(fields::get);
            List<String> pair =
                    new ArrayList<>(chosen.filter(field -> !field.isEmpty()).toList());
            String rack = rackColumn < 0 ? "" : fields.get(rackColumn);
            if (pair.size() == 3 && pair.getLast().startsWith(RACK_PREFIX)) {
                rack = pair.removeLast().substring(RACK_PREFIX.length());
            }
            if (pair.size() != 2) {
                throw refusal(
                        "Each line must name one site and one host, as in 'oslo 10.1.0.7' or 'oslo 10.1.0.7 rack=r2', not '%s'.",
                        content);
            }
            add(pair, rack);
        }
    }

    /** Empty unless exactly one field is a heading for sites, and one for hosts. */
    private static List<Integer> headedColumns(List<String> fields) {
        List<String> sites =
                fields.stream().filter(SITE_HEADING.asMatchPredicate()).toList();
        List<String> hosts =
                fields.stream().filter(HOST_HEADING.asMatchPredicate()).toList();
        return sites.size() == 1 && hosts.size() == 1
                ? List.of(fields.indexOf(sites.getFirst()), fields.indexOf(hosts.getFirst()))
                : List.of();
    }

    private void add(List<String> fields, String rack) {
        String site = fields.getFirst();
        if (!site.matches("[\\w-]+")) {
            throw refusal("'%s' cannot name a site. Put the site first, in letters, digits and hyphens.", site);
        }
        if (NEVER_A_HOST.matcher(fields.getLast()).matches()) {
            throw refusal("This looks like a header or a title. Put a # before it.");
        }
        HostAndPort address;
        try {
            NewNodeSetup.checkSpelling(site, members);
            address = address(fields.getLast(), defaultPort);
            var _ = MemberSettings.DEFAULT.withRack(rack);
        } catch (TrixelException e) {
            throw refusal("%s", e.getMessage()).causedBy(e);
        }
        String host = address.getHost();
        if (!hosts.add(canonical(host))) {
            throw refusal("Host %s is listed twice. Each runs one node.", host);
        }
        members.add(new Member(site, site, host, address.getPort(), address.getPort() + 1));
        racks.add(rack);
    }

    private static String canonical(String host) {
        return InetAddresses.isInetAddress(host)
                ? InetAddresses.toAddrString(InetAddresses.forString(host))
                : CharMatcher.is('.').trimTrailingFrom(host.toLowerCase(Locale.ROOT));
    }

    @FormatMethod
    private TrixelException refusal(String format, @Nullable Object... arguments) {
        return new TrixelException(
                ErrorCode.BAD_ARGUMENT, "In line %d of the list of hosts: %s", lineNumber, format.formatted(arguments));
    }
}
