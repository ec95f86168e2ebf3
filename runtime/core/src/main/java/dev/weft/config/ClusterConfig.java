package dev.weft.config;

import dev.weft.model.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * A cluster's identity, fixed when it is made.
 *
 * @param nodes how many nodes must have joined before the shards are first placed
 */
public record ClusterConfig(UUID id, List<Address> controllers, int nodes, int shards, Credentials credentials) {
    public static final int MAX_NODES = 8_192;
    public static final int MAX_SHARDS = 65_536;

    public ClusterConfig {
        controllers = List.copyOf(controllers);
        if (controllers.isEmpty() || Set.copyOf(controllers).size() < controllers.size()) {
            throw new IllegalArgumentException(
                    "a cluster needs controllers at different addresses, not " + controllers);
        }
        if (nodes < 1 || nodes > MAX_NODES) {
            throw new IllegalArgumentException("a cluster has 1 to " + MAX_NODES + " nodes, not " + nodes);
        }
        if (shards < 1 || shards > MAX_SHARDS) {
            throw new IllegalArgumentException("a cluster has 1 to " + MAX_SHARDS + " shards, not " + shards);
        }
    }

    /** A new cluster with fresh keys. With {@code shards} 0 it has eight for each node, and at least 32. */
    public static ClusterConfig create(List<Address> controllers, int nodes, int shards) {
        UUID id = UUID.randomUUID();
        int count = shards == 0 ? Math.max(32, 8 * nodes) : shards;
        return new ClusterConfig(id, controllers, nodes, count, Issuer.issue(id, controllers));
    }

    public static ClusterConfig create(List<Address> controllers, int nodes) {
        return create(controllers, nodes, 0);
    }

    /** Whether the folder holds a cluster's files, usable or not. */
    public static boolean exists(Path dir) {
        return Files.exists(dir.resolve(ConfigFiles.SETTINGS));
    }

    /** Throws {@link ConfigException} if a file is missing, damaged or open to other users, or names another's cluster. */
    public static ClusterConfig load(Path dir) {
        ClusterConfig config = loadEvenIfCopied(dir);
        if (FolderHome.isCopy(dir)) {
            throw new ConfigException(dir + " is a copy of a local cluster's folder, and still has the original's ports"
                    + " and keys; give it its own with `weft cluster up`, or use the original's folder");
        }
        return config;
    }

    /** For giving a {@linkplain FolderHome copy} ports and keys of its own. */
    public static ClusterConfig loadEvenIfCopied(Path dir) {
        return ConfigFiles.load(dir);
    }

    /** The same cluster, which only processes with the new keys can join. Its data opens as before. */
    public ClusterConfig withNewKeys() {
        return new ClusterConfig(id, controllers, nodes, shards, Issuer.issue(id, controllers));
    }

    /** The same cluster at each step of a replacement of its keys while it serves; see {@link Credentials#stepsTo}. */
    public List<ClusterConfig> stepsToNewKeys() {
        return credentials.stepsTo(Issuer.issue(id, controllers)).stream()
                .map(keys -> new ClusterConfig(id, controllers, nodes, shards, keys))
                .toList();
    }

    /** As {@link #save}, for files that are to be copied into a folder which keeps its tokens. */
    public void saveWithoutTokens(Path dir) {
        ConfigFiles.save(this, dir, false);
    }

    /** The tokens that {@link #save} made. Throws as {@link #load} does. */
    public static HttpTokens loadHttpTokens(Path dir) {
        return ConfigFiles.loadTokens(dir);
    }

    /** Creates the folder if need be. Throws {@link ConfigException} rather than replace a cluster's files. */
    public void save(Path dir) {
        ConfigFiles.save(this, dir, true);
    }
}
