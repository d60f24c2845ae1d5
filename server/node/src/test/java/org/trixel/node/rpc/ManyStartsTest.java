package org.trixel.node.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.catalog.state.limits.CostClasses;
import org.trixel.catalog.v1.Command;
import org.trixel.model.federation.Member;

class ManyStartsTest {
    @Test
    void theFullestSharedEntryRegistersAllItsNodes(@TempDir Path folder) {
        try (DyingNodes nodes = new DyingNodes(folder, 333)) {
            List<Member> starting = nodes.members.subList(0, 128);
            String disk = new UUID(1, 2).toString();
            Command.Builder command = Command.newBuilder();
            starting.forEach(node -> command.getRegisterAllBuilder()
                    .addStartsBuilder()
                    .setNode(node.name())
                    .setDisk(disk)
                    .setStarts(1)
                    .setNonce(-1));

            nodes.catalog.write(CostClasses.firstTry(command.build()));

            assertThat(starting)
                    .allSatisfy(node ->
                            assertThat(nodes.catalog.view().diskOf(node)).contains(disk));
        }
    }
}
