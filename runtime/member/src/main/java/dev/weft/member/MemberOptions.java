package dev.weft.member;

import dev.weft.config.ClusterConfig;
import dev.weft.model.Address;
import dev.weft.placement.Location;
import dev.weft.weave.AppCode;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What a process needs to become a member.
 *
 * @param listen port 0 picks a free one
 * @param dataDir null for a client
 */
public record MemberOptions(
        ClusterConfig config,
        String name,
        Location location,
        Address listen,
        @Nullable Path dataDir,
        AppCode app) {
    public static MemberOptions node(
            ClusterConfig config, String name, Location location, Address listen, Path dataDir, AppCode app) {
        return new MemberOptions(config, name, location, listen, dataDir, app);
    }

    public static MemberOptions client(ClusterConfig config, String name, String machine, Address listen, AppCode app) {
        return new MemberOptions(config, name, new Location(machine, ""), listen, null, app);
    }
}
