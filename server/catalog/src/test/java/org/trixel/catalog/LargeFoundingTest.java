package org.trixel.catalog;

import static org.trixel.catalog.TestFederation.await;
import static org.trixel.catalog.TestFederation.each;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.placement.InitialVoters;
import org.trixel.catalog.raft.LogRetention;
import org.trixel.catalog.raft.RaftSettings;
import org.trixel.catalog.raft.SeedMembers;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.rpc.Stopwatch;

/**
 * The benchmark of founding and of restarting all nodes, which runs only with {@code -DnodesPerSite=333} or another size above 33. Every node is a
 * real catalog, with TLS and a store on disk, but without the rest of a node. The voters run in this process. The others
 * run in three more, since one process could not open enough files.
 */
@EnabledIfSystemProperty(named = "nodesPerSite", matches = "[0-9]+")
class LargeFoundingTest {
    @TempDir
    Path root;

    @Test
    void everyNodeBecomesReady() throws Exception {
        int size = Integer.getInteger("nodesPerSite");
        try (TestFederation nodes = new TestFederation(root, size, size, size)) {
            for (String event : List.of("Founding", "Restarting")) {
                System.out.println(event);
                startAndStopAll(nodes, size);
            }
        }
    }

    private void startAndStopAll(TestFederation nodes, int size) throws Exception {
        List<Process> crowds = new ArrayList<>();
        try {
            List<String> voters = Lists.transform(InitialVoters.of(nodes.federation), Member::name);
            // Too few for a bootstrap, and for an election.
            List<String> early = voters.subList(0, voters.size() / 2);
            each(early, nodes::start);
            for (String site : nodes.federation.sites()) {
                crowds.add(spawn(site, nodes.federation.members().getFirst().port(), size));
            }
            awaitAll(nodes.federation, "started");

            Stopwatch clock = new Stopwatch();
            each(voters.subList(early.size(), voters.size()), nodes::start);
            nodes.awaitReady(voters);
            System.out.printf("The voters are ready %s after the last began to start.%n", clock.elapsed());
            awaitAll(nodes.federation, "ready");
            System.out.printf(
                    "All %d nodes are ready after %s, at entry %d.%n",
                    3 * size,
                    clock.elapsed(),
                    nodes.catalog(voters.getFirst()).view().index());
            each(voters, nodes::stop);
        } finally {
            for (Process crowd : crowds) {
                crowd.destroyForcibly().waitFor();
            }
        }
    }

    private void awaitAll(Federation federation, String stage) throws InterruptedException, IOException {
        for (String site : federation.sites()) {
            await("site %s is %s".formatted(site, stage), () -> Files.exists(root.resolve(site + "." + stage)));
            Files.delete(root.resolve(site + "." + stage));
        }
    }

    private Process spawn(String site, int port, int size) throws Exception {
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx4g",
                        "-XX:+UseParallelGC",
                        "-Djava.io.tmpdir=" + root,
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeFoundingTest.class.getName(),
                        root.toString(),
                        site,
                        Integer.toString(port),
                        Integer.toString(size))
                .redirectErrorStream(true)
                .redirectOutput(root.resolve(site + ".log").toFile())
                .start();
    }

    /** Runs a site's nodes without a seat. Takes the root folder, the site, the port, and the sites' size. */
    static void main(String[] arguments) throws Exception {
        Path root = Path.of(arguments[0]);
        String site = arguments[1];
        int size = Integer.parseInt(arguments[3]);
        Federation federation = TestNode.federationOnManyAddresses(Integer.parseInt(arguments[2]), size, size, size);
        List<Member> learners = new ArrayList<>(federation.membersAt(site));
        learners.removeAll(InitialVoters.of(federation));
        Queue<TestNode> nodes = new ConcurrentLinkedQueue<>();
        each(
                Lists.transform(learners, Member::name),
                name -> nodes.add(new TestNode(
                        SeedMembers.of(federation),
                        federation.member(name),
                        root,
                        LogRetention.DEFAULT,
                        RaftSettings.MAX_SILENCE)));
        Files.createFile(root.resolve(site + ".started"));
        while (!nodes.stream().allMatch(node -> node.catalog.isReady())) {
            Thread.sleep(100);
        }
        Files.createFile(root.resolve(site + ".ready"));
        System.in.transferTo(OutputStream.nullOutputStream());
        Runtime.getRuntime().halt(0);
    }
}
