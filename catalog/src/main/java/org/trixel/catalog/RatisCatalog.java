package org.trixel.catalog;

import io.grpc.Channel;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.trixel.model.error.TrixelException;
import org.trixel.model.federation.Federation;
import org.trixel.model.federation.Member;
import org.trixel.protocol.security.Credentials;

/** The catalog, replicated by Apache Ratis. */
public final class RatisCatalog {
    private RatisCatalog() {}

    /**
     * Returns at once, and joins in the background.
     *
     * @param folder for the catalog alone
     * @param bindAddress where a voter listens on its Raft port
     * @param channels to other nodes' {@link Catalog#service()}; they must take messages of 64 MiB
     * @param onFatal told, once, if this node must stop, as when its federation differs from the founded one
     */
    public static Catalog start(
            Federation federation,
            Member self,
            Path folder,
            Credentials credentials,
            String bindAddress,
            Function<Member, Channel> channels,
            Consumer<TrixelException> onFatal) {
        throw new UnsupportedOperationException("The catalog is not replicated yet");
    }
}
