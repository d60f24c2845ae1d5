package org.trixel.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.trixel.model.file.FileStatus;
import org.trixel.protocol.security.AccessToken;
import org.trixel.protocol.security.CertificateAuthority;
import org.trixel.protocol.security.PrivateFolders;

/** Opens the folder of a local cluster that an earlier release set up. Each node converts its own data as it starts. */
final class EarlierClusterFolder {
    private static final Map<String, String> RENAMED = Map.of("standings", "settingsByName", "gone", "formerMembers");
    private static final String OPERATOR_KEY = "operator_token_sha256";

    private EarlierClusterFolder() {}

    static ObjectNode withPresentNames(ObjectNode settings) {
        ObjectNode federation = settings.withObjectProperty("federation");
        RENAMED.forEach((former, present) -> {
            if (federation.has(former)) {
                federation.set(present, federation.remove(former));
            }
        });
        return settings;
    }

    /** Gives a cluster an operator's token if it has none. The token is written last, so this can be repeated after a crash. */
    static void addOperatorToken(ClusterFolder folder) throws IOException {
        if (FileStatus.exists(folder.operatorTokenFile())) {
            return;
        }
        AccessToken token = CertificateAuthority.loadFrom(folder.secrets()).newToken();
        for (LocalNode node : folder.state().nodes()) {
            Path config = folder.configFile(node.name());
            String others = Files.readString(config)
                    .replaceAll("(?m)^" + OPERATOR_KEY + ":.*", "")
                    .stripTrailing();
            ClusterFolder.replaceText(config, "%s\n%s: \"%s\"\n".formatted(others, OPERATOR_KEY, token.sha256()));
        }
        PrivateFolders.write(folder.operatorTokenFile(), token.text());
    }
}
