package org.trixel.simulation.machine;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.tile.PieceKey;
import org.trixel.model.tile.Tiling;
import org.trixel.model.time.Calendar;
import org.trixel.simulation.network.Links;
import org.trixel.simulation.network.Sockets;
import org.trixel.simulation.world.Host;
import org.trixel.simulation.world.World;

/**
 * A simulated federation: its machines, its network and the catalog's log. It is bootstrapped with three sites, of three
 * or five nodes unless a script asks for more.
 */
public final class Cluster {
    private final World world;
    private final Path folder;
    private final Federation federation;
    private final Function<Member, String> rackOf;
    private final Links links;
    private final Sockets sockets;
    private final CatalogLog log;
    private final List<Machine> machines = new ArrayList<>();
    private Consumer<PieceKey> onDrop = _ -> {};

    /** @param folder for kept chunks, which are real files */
    public Cluster(Host director, Path folder) {
        this(director, folder, director.world().dice().pick(List.of(3, 5)));
    }

    public Cluster(Host director, Path folder, int nodesPerSite) {
        this(
                director,
                folder,
                nodesPerSite,
                new Tiling(director.world().dice().pick(List.of(0, 0, 0, 0, 1)), Calendar.DAY_MILLIS));
    }

    public Cluster(Host director, Path folder, int nodesPerSite, Tiling tiling) {
        this(director, folder, nodesPerSite, tiling, _ -> "");
    }

    /** @param rackOf gives the rack with which a node is founded, or joins */
    public Cluster(Host director, Path folder, int nodesPerSite, Tiling tiling, Function<Member, String> rackOf) {
        this.rackOf = rackOf;
        this.world = director.world();
        this.folder = folder;
        Federation founders = new Federation(
                Stream.of("a", "b", "c")
                        .flatMap(
                                site -> IntStream.rangeClosed(1, nodesPerSite).mapToObj(number -> member(site, number)))
                        .toList(),
                tiling);
        federation = founders.withRacks(founders.members().stream().collect(Collectors.toMap(Member::name, rackOf)));
        links = new Links(world.dice());
        sockets = new Sockets(world, links);
        log = new CatalogLog(director, links, federation);
        federation.members().forEach(member -> machines.add(new Machine(this, member)));
    }

    /** Before any node has run. Otherwise each of a thousand would apply the registration of every other. */
    public void skipFounding() {
        machines.forEach(machine -> log.register(machine.host(), machine.registration()));
        machines.forEach(machine -> machine.startFrom(log.copyOfState()));
    }

    private static Member member(String site, int number) {
        return new Member(site + number, site, site + number, 1, 2);
    }

    /** It starts at once, and joins the federation by itself. */
    public Machine addMachine(String site) {
        machines.add(new Machine(this, member(site, machinesAt(site).size() + 1)));
        return machines.getLast();
    }

    /** How many nodes the promise lets go together with a whole site: 2 of 3 x 5 or more, and 1 of 3 x 3. */
    public int spareNodes() {
        return federation.members().size() >= 15 ? 2 : 1;
    }

    /** As much as the promise allows to be lost: a site, and some other nodes. */
    public List<Machine> drawWorstLoss() {
        String site = world.dice().pick(log.view().federation().sites());
        Stream<Machine> others = world.dice().shuffled(members()).stream()
                .filter(machine -> !machine.member().site().equals(site));
        return Stream.concat(machinesAt(site).stream(), others.limit(spareNodes()))
                .toList();
    }

    public List<Machine> machinesAt(String site) {
        return machines.stream()
                .filter(machine -> machine.member().site().equals(site))
                .toList();
    }

    public Optional<Machine> machineOf(Host host) {
        return machines.stream().filter(machine -> machine.host() == host).findFirst();
    }

    public Machine machine(String name) {
        return machines.stream()
                .filter(machine -> machine.member().name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The machines that are in the catalog's member registry now. */
    public List<Machine> members() {
        List<Member> registered = log.view().federation().members();
        return machines.stream()
                .filter(machine -> registered.contains(machine.member()))
                .toList();
    }

    /** Calls back after any node has given up a sound piece. */
    public void onDrop(Consumer<PieceKey> listener) {
        onDrop = listener;
    }

    void dropped(PieceKey key) {
        onDrop.accept(key);
    }

    public List<Machine> machines() {
        return List.copyOf(machines);
    }

    public World world() {
        return world;
    }

    public Federation initialMembers() {
        return federation;
    }

    public Links links() {
        return links;
    }

    public Sockets sockets() {
        return sockets;
    }

    public CatalogLog log() {
        return log;
    }

    String rackOf(Member member) {
        return rackOf.apply(member);
    }

    Path folder() {
        return folder;
    }
}
