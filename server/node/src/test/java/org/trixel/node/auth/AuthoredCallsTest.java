package org.trixel.node.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.model.result.JobId;
import org.trixel.model.tile.Tiling;
import org.trixel.node.rpc.Route;
import org.trixel.node.rpc.RpcRoutes;
import org.trixel.protocol.rpc.Stopwatch;
import org.trixel.protocol.v1.ClientsGrpc;
import org.trixel.protocol.v1.Empty;
import org.trixel.protocol.v1.JobRequest;
import org.trixel.protocol.v1.User;
import org.trixel.protocol.v1.UserChange;
import org.trixel.testing.catalog.UnreplicatedCatalog;

/** A caller who was revoked after being authenticated, at handlers that check nothing themselves. */
class AuthoredCallsTest {
    private final RpcRoutes routes = new RpcRoutes();
    private final List<Empty> replies = new ArrayList<>();
    private UnreplicatedCatalog catalog;
    private Principal caller;

    @BeforeEach
    void revokeTheCaller(@TempDir Path folder) {
        catalog = new UnreplicatedCatalog(
                folder, new Federation(List.of(new Member("a1", "a", "127.0.0.1", 1, 2)), Tiling.DEFAULT));
        // A real log's first entry is never a command.
        catalog.jobs().cancel(JobId.random(), Duration.ZERO);
        routes.checkCallersAgainBy(new Permissions(catalog)::checkActive);
        UserChange.Builder change = UserChange.newBuilder().setName("gone");
        long token = catalog.access()
                .change(
                        change.setAdd(UserChange.Add.newBuilder()
                                        .setRole(User.Role.OPERATOR)
                                        .setTokenSha256("x"))
                                .build(),
                        Duration.ZERO);
        caller = new Principal.Client("gone", User.Role.OPERATOR, token, 0, new Stopwatch());
        catalog.access()
                .change(change.setRevoke(UserChange.Revoke.getDefaultInstance()).build(), Duration.ZERO);
    }

    @AfterEach
    void stop() {
        catalog.close();
    }

    @Test
    void aWriteThatIsNotAuditedIsRefusedByTheLog() {
        route(() -> catalog.jobs().cancel(JobId.random(), Duration.ZERO)).changing();
        assertThatThrownBy(this::call).hasMessageContaining("revoked");
    }

    @Test
    void aReadGetsNoReply() {
        route(() -> {});
        assertThatThrownBy(this::call).hasMessageContaining("revoked");
        assertThat(replies).isEmpty();
    }

    @Test
    void aChangeThatWasMadeIsStillReported() {
        route(() -> {}).changing();
        call();
        assertThat(replies).hasSize(1);
    }

    private Route<JobRequest> route(Runnable handler) {
        return routes.unary(ClientsGrpc.getCancelJobMethod(), AccessRole.CLIENT, _ -> {
            handler.run();
            return Empty.getDefaultInstance();
        });
    }

    private void call() {
        routes.answer(caller, ClientsGrpc.getCancelJobMethod(), JobRequest.getDefaultInstance(), replies::add);
    }
}
