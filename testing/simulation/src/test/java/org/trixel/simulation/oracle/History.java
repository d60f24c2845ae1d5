package org.trixel.simulation.oracle;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MoreCollectors;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.trixel.catalog.state.IngestRegistry;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.v1.IngestReply;
import org.trixel.protocol.v1.PartsReply;
import org.trixel.protocol.v1.PartsRequest;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * The oracle's record of writes: which {@link Change} took effect as which version, whether or not its client lived to
 * hear of it. Replaying it gives the cells that a dataset must have at any version.
 */
public final class History {
    private final World world;
    private final Map<Host, Change> attempted = new LinkedHashMap<>();
    private final List<Host> authors = new ArrayList<>();
    private final Map<String, Host> streamedAttempts = new HashMap<>();
    private final Map<UUID, Host> openBulkIngests = new LinkedHashMap<>();
    /** For each client that has ended or died, the version that was the newest then. */
    private final Map<Host, Integer> newestAtEnd = new LinkedHashMap<>();

    private long acknowledged;

    public History(World world) {
        this.world = world;
    }

    /** One that hears of all that happens in a federation. */
    public static History following(Cluster cluster) {
        History history = new History(cluster.world());
        cluster.sockets().tap((from, to, _, message) -> history.overhear(from, to, message));
        cluster.log().onEntry(entry -> {
            if (cluster.log().view().version() > history.newest()) {
                history.tookEffect(entry, cluster.log().ingests());
            }
        });
        return history;
    }

    public void attempts(Host client, Change change) {
        attempted.put(client, change);
    }

    /** The id of a streamed attempt is drawn by a node, and is known as its client's by the node's reply. */
    public void overhear(Host sender, Host receiver, Object message) {
        if (message instanceof IngestReply reply && reply.hasStaged()) {
            streamedAttempts.put(reply.getStaged().getAttempt(), receiver);
        } else if (message instanceof PartsRequest request) {
            openBulkIngests.put(
                    UUID.nameUUIDFromBytes(request.getBulkIngest().getBytes(StandardCharsets.UTF_8)), sender);
        } else if (message instanceof PartsReply reply && reply.getLackingCount() > 0) {
            world.count("part that had lost its copies");
        }
    }

    /** The entry that ends an installation need not name its ingest. */
    private String takeCommittedBulkIngest(Command command, IngestRegistry ingests) {
        UUID ingest = openBulkIngests.keySet().stream()
                .filter(open -> ingests.outcomeOf(open)
                        .filter(outcome -> outcome.getVersion() > newest())
                        .isPresent())
                .collect(MoreCollectors.onlyElement());
        streamedAttempts.put(ingest.toString(), requireNonNull(openBulkIngests.remove(ingest)));
        world.count("bulk ingest ended by "
                + (command.getAdvancePages().getIngest().isEmpty() ? "another write" : "its id"));
        return ingest.toString();
    }

    public void tookEffect(Command command, IngestRegistry ingests) {
        String id = switch (command.getKindCase()) {
            case COMMIT -> command.getCommit().getIngest();
            case COMMIT_PAGES, ADVANCE_PAGES -> takeCommittedBulkIngest(command, ingests);
            case DELETE -> command.getDelete().getId();
            case DROP -> command.getDrop().getRequest();
            default -> throw new AssertionError(command.getKindCase() + " made a version");
        };
        Host author = attempted.keySet().stream()
                .filter(client -> client.drew(id) || client.equals(streamedAttempts.get(id)))
                .findFirst()
                .orElseThrow();
        world.check(!authors.contains(author), "%s took effect twice", changeOf(author));
        checkOverwritesNothingNewer(author);
        attempted.keySet().stream()
                .filter(client -> !client.isAlive())
                .forEach(client -> newestAtEnd.putIfAbsent(client, authors.size()));
        authors.add(author);
        world.note("version", authors.size(), "is", changeOf(author));
    }

    /** A change whose client has gone may still take effect, but not over one that did so since. */
    private void checkOverwritesNothingNewer(Host author) {
        Change late = changeOf(author);
        if (!author.isAlive()) {
            world.count("change after its client had gone");
        }
        List<Change> since = authors.stream()
                .skip(newestAtEnd.getOrDefault(author, authors.size()))
                .map(attempted::get)
                .filter(change -> change.archive() == late.archive())
                .toList();
        world.check(!late.wouldUndo(since), "%s, whose client had gone, took effect over %s", late, since);
    }

    public void acknowledged(Host client, Change.Receipt receipt) {
        long version = receipt.version();
        long actual = authors.indexOf(client) + 1L;
        world.check(actual > 0 && version == actual, "%s was told version %d, but made %d", client, version, actual);
        Change change = changeOf(client);
        if (change.isIngest()) {
            Map<Integer, List<Cell>> before = units(change.archive(), version - 1);
            long replaced = change.units().keySet().stream()
                    .filter(unit -> !before.getOrDefault(unit, List.of()).isEmpty())
                    .count();
            world.check(receipt.replaced() == replaced, "%s replaced %d, but was told %s", client, replaced, receipt);
        }
        acknowledged = Math.max(acknowledged, version);
    }

    private Change changeOf(Host client) {
        return requireNonNull(attempted.get(client));
    }

    public boolean hasTakenEffect(Host client) {
        return authors.contains(client);
    }

    /** The newest version that any client has been told of. */
    public long newestAcknowledged() {
        return acknowledged;
    }

    public long newest() {
        return authors.size();
    }

    /** The version that dropped it last, or 0. */
    public long lastDropOf(Archive archive) {
        return authors.stream().map(attempted::get).toList().lastIndexOf(Change.drop(archive)) + 1L;
    }

    List<Cell> cells(Archive archive, long version) {
        return units(archive, version).values().stream().flatMap(List::stream).toList();
    }

    private Map<Integer, List<Cell>> units(Archive archive, long version) {
        Map<Integer, List<Cell>> units = new TreeMap<>();
        authors.stream()
                .limit(version)
                .map(attempted::get)
                .filter(change -> change.archive() == archive)
                .forEach(change -> {
                    if (change.isDrop()) {
                        units.clear();
                    }
                    units.putAll(change.units());
                });
        return units;
    }
}
