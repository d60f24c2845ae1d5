package org.trixel.simulation.scenario;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import org.trixel.catalog.v1.Command;
import org.trixel.protocol.rpc.InterruptibleWaits;
import org.trixel.simulation.machine.Cluster;
import org.trixel.simulation.machine.Machine;
import org.trixel.simulation.world.Dice;
import org.trixel.simulation.world.Host;

/**
 * The fault injector. Any node may stop, and any link fail, in any combination. Data is destroyed only on a fixed set
 * of <i>doomed</i> machines, as many as the promise allows to be lost together, but on those again and again.
 */
final class Nemesis {
    /** Those that strike at the steps of growth. */
    private static final List<Fault> OF_ONE_NODE =
            List.of(Fault.CRASH, Fault.CRASH, Fault.FREEZE, Fault.WIPE, Fault.ROLL_BACK, Fault.LAG, Fault.CUT_NODE);

    enum Fault {
        CRASH,
        CRASH_SITE,
        BLACKOUT,
        FREEZE,
        SLOW_DOWN,
        LAG,
        KILL_CLIENT,
        CUT_NODE,
        CUT_SITE,
        CUT_AT_RANDOM,
        BREAK_CALLS,
        STALL_CALLS,
        ELECTION,
        FILL_DISKS,
        HANG_DISKS,
        FAIL_DISKS,
        ROT,
        WIPE,
        WIPE_ALL_DOOMED,
        ROLL_BACK,
        VOID_RECEIPTS
    }

    private final Cluster cluster;
    private final Requests requests;
    private final FullDisks fullDisks;
    private final Dice dice;
    private final Ambush ambush;
    private final List<Machine> doomed;
    private final Map<Machine, Machine.Image> backups = new HashMap<>();
    /** A few kinds in each schedule, so that they pile up. */
    private final List<Fault> kinds;

    Nemesis(Cluster cluster, Requests requests, FullDisks fullDisks) {
        this.cluster = cluster;
        this.requests = requests;
        this.fullDisks = fullDisks;
        dice = cluster.world().dice();
        ambush = new Ambush(cluster);
        doomed = cluster.drawWorstLoss();
        doomed.forEach(machine -> backups.put(machine, machine.image()));
        kinds = dice.shuffled(List.of(Fault.values())).subList(0, dice.between(2, 8));
    }

    List<Machine> doomed() {
        return doomed;
    }

    /** Returns when the fault has come and gone. */
    void strike() {
        Host victim = dice.chance(0.6) ? ambush.atAnyCall() : ambush.anyNode();
        strike(dice.pick(kinds), victim);
    }

    /** Likewise, at one of the steps by which the federation grows. */
    void strikeAt(Growth growth) {
        strikeAt(growth.entries(), growth.steps());
    }

    /**
     * Likewise, and while that fault lasts, several disks come back together as older copies of themselves, or empty.
     * The copies are from the start of the fault, or from longer ago.
     */
    void restoreDuringAFaultAt(Growth growth) {
        Host victim = ambush.at(dice.pick(growth.steps()));
        List<Machine> restored =
                dice.chance(0.6) ? doomed : dice.shuffled(doomed).subList(0, dice.between(2, doomed.size()));
        if (dice.chance(0.5)) {
            restored.forEach(machine -> backups.put(machine, machine.image()));
        }
        Fault fault = dice.pick(kinds);
        cluster.world().note("FAULT", fault.name(), "near", victim);
        Runnable undo = begin(fault, victim);
        InterruptibleWaits.sleep(dice.millis(30, 10_000));
        cluster.world()
                .note("FAULT: restored", restored.stream().map(Machine::member).toList());
        cluster.world().count("restored during " + fault);
        if (!cluster.log().view().tileMap().moves().isEmpty()) {
            cluster.world().count("restored during moves");
        }
        Runnable restart = all(restored, machine -> dice.chance(0.8) ? rollBack(machine) : wipe(machine));
        InterruptibleWaits.sleep(dice.millis(1, 3000));
        restart.run();
        InterruptibleWaits.sleep(dice.millis(30, 10_000));
        cluster.world().note("END OF", fault.name(), "near", victim);
        undo.run();
    }

    /** Likewise, but the doomed lose one of their disks, while an entry that counts on them may be held back. Half of the disks return. */
    void loseDisksAt(Growth growth) {
        if (dice.chance(0.3)) {
            strike();
            return;
        }
        Runnable release;
        if (dice.chance(0.5)) {
            release = ambush.holderOfReceipts().freeze();
            cluster.world().count("disks lost under receipts");
        } else {
            Command.KindCase kind = dice.pick(growth.entries());
            release = cluster.log().holdBack(kind);
            ambush.awaitProposal(kind);
        }
        cluster.world().note("FAULT: the doomed lose a disk");
        int disks = dice.between(1, 3);
        Runnable bringBack = all(doomed, machine -> machine.loseOneDiskOf(disks));
        InterruptibleWaits.sleep(dice.millis(30, 4000));
        release.run();
        InterruptibleWaits.sleep(dice.millis(30, 10_000));
        if (dice.chance(0.5)) {
            cluster.world().count("lost disks returned");
            bringBack.run();
        }
    }

    /** Likewise with a fault of any kind, such as the loss of a site or of the client. */
    void strikeAtAnyOf(List<Command.KindCase> entries, List<String> steps) {
        if (dice.chance(0.5)) {
            strikeAt(entries, steps);
        } else {
            strike(dice.pick(kinds), ambush.at(dice.pick(steps)));
        }
    }

    /** Likewise, at a step of making up for a node that this may stop first. */
    void strikeDuringHealing() {
        Runnable restart = dice.chance(0.3) ? dice.pick(doomed).stop(true) : () -> {};
        strikeAtAnyOf(
                List.of(Command.KindCase.UPDATE_MEMBERS, Command.KindCase.BEGIN, Command.KindCase.SWITCH_OVER),
                List.of(
                        "after UPDATE_MEMBERS",
                        "after BEGIN",
                        "Copy",
                        "ProveCompleteness",
                        "before SWITCH_OVER",
                        "after SWITCH_OVER"));
        restart.run();
    }

    void strikeAtLeave() {
        strikeAt(List.of(Command.KindCase.LEAVE), List.of("ProveCompleteness", "before LEAVE", "after LEAVE"));
    }

    private void strikeAt(List<Command.KindCase> entries, List<String> steps) {
        if (dice.chance(0.3)) {
            delay(dice.pick(entries));
        } else {
            strike(dice.pick(OF_ONE_NODE), ambush.at(dice.pick(steps)));
        }
    }

    private void strike(Fault fault, Host victim) {
        cluster.world().note("FAULT", fault.name(), "near", victim);
        cluster.world().count("fault " + fault);
        Runnable undo = begin(fault, victim);
        InterruptibleWaits.sleep(dice.millis(30, 30_000));
        cluster.world().note("END OF", fault.name(), "near", victim);
        undo.run();
    }

    /** Lets the world move on between a proposal and its entry, and may replace the disks that it counts on. */
    private void delay(Command.KindCase kind) {
        Runnable release = cluster.log().holdBack(kind);
        ambush.awaitProposal(kind);
        cluster.world().note("HOLDING BACK", kind.name());
        if (dice.chance(0.5)) {
            cluster.world().note("FAULT: the doomed are wiped or rolled back");
            all(doomed, dice.chance(0.7) ? this::wipe : this::rollBack).run();
        }
        InterruptibleWaits.sleep(dice.millis(200, 8000));
        release.run();
    }

    /** Holds up whoever is about to show receipts to the catalog, and replaces the disks that gave them. */
    private Runnable voidReceipts() {
        Runnable thaw = ambush.holderOfReceipts().freeze();
        InterruptibleWaits.sleep(dice.millis(1, 1000));
        all(doomed, this::wipe).run();
        return thaw;
    }

    private Runnable begin(Fault fault, Host victim) {
        Machine machine = cluster.machineOf(victim).orElseGet(() -> dice.pick(cluster.machines()));
        Machine mortal = doomed.contains(machine) ? machine : dice.pick(doomed);
        List<Machine> site = cluster.machinesAt(victim.site());
        List<Machine> some =
                dice.chance(0.5) ? List.of(machine) : dice.shuffled(site).subList(0, dice.between(1, site.size()));
        return switch (fault) {
            case CRASH -> machine.stop(dice.chance(0.5));
            case CRASH_SITE -> all(site, each -> each.stop(dice.chance(0.5)));
            case BLACKOUT -> all(cluster.machines(), each -> each.stop(true));
            case FREEZE ->
                dice.chance(0.7)
                        ? victim.freeze()
                        : all(some, each -> each.host().freeze());
            case SLOW_DOWN -> victim.slowDown(dice.millis(5, 1500));
            case LAG -> all(some, Machine::lag);
            case KILL_CLIENT -> killClient();
            case CUT_NODE -> isolate(host -> host.name().equals(victim.name()));
            case CUT_SITE -> isolate(host -> host.site().equals(victim.site()));
            case CUT_AT_RANDOM -> cutAtRandom();
            case BREAK_CALLS -> cluster.links().breakSome(dice.pick(List.of(0.01, 0.05, 0.2)));
            case STALL_CALLS -> cluster.links().stallSome(dice.pick(List.of(0.01, 0.05, 0.3)));
            case ELECTION -> cluster.log().stall();
            case FILL_DISKS -> all(some, fullDisks::fill);
            case HANG_DISKS -> all(some, each -> each.disk().hang());
            case FAIL_DISKS -> all(some, each -> each.disk().fail());
            case ROT -> all(dice.chance(0.5) ? List.of(mortal) : doomed, this::rot);
            case WIPE -> wipe(mortal);
            case WIPE_ALL_DOOMED -> all(doomed, this::wipe);
            case ROLL_BACK -> rollBack(mortal);
            case VOID_RECEIPTS -> voidReceipts();
        };
    }

    private Runnable killClient() {
        dice.shuffled(requests.clients()).stream().limit(1).forEach(requests::kill);
        return () -> {};
    }

    private Runnable isolate(Predicate<Host> inside) {
        BiPredicate<Host, Host> outward = (from, to) -> inside.test(from) && !inside.test(to);
        BiPredicate<Host, Host> inward = (from, to) -> outward.test(to, from);
        return cluster.links().cut(dice.pick(List.of(outward, inward, outward.or(inward), outward.or(inward))));
    }

    private Runnable cutAtRandom() {
        Map<String, Boolean> cut = new HashMap<>();
        return cluster.links().cut((from, to) -> cut.computeIfAbsent(from + ">" + to, _ -> dice.chance(0.15)));
    }

    private Runnable rot(Machine machine) {
        machine.disk().keys().stream().filter(_ -> dice.chance(0.4)).forEach(machine.disk()::rot);
        return () -> {};
    }

    private Runnable wipe(Machine machine) {
        Runnable restart = machine.stop(dice.chance(0.5));
        machine.wipe();
        return restart;
    }

    private Runnable rollBack(Machine machine) {
        Runnable restart = machine.stop(dice.chance(0.5));
        machine.restore(backups.put(machine, machine.image()));
        return restart;
    }

    private static Runnable all(List<Machine> machines, Function<Machine, Runnable> fault) {
        List<Runnable> undos = machines.stream().map(fault).toList();
        return () -> undos.forEach(Runnable::run);
    }
}
