package dev.weft.cli;

import dev.weft.config.ClusterConfig;
import dev.weft.model.Address;
import dev.weft.objects.AppCode;
import java.nio.file.Path;

/** Stands in for the runtime's options until its member is assembled. */
@SuppressWarnings("UnusedVariable")
final class MemberOptions {
    static MemberOptions node(ClusterConfig c, String name, String machine, Address listen, Path data, AppCode app) {
        return new MemberOptions();
    }

    static MemberOptions client(ClusterConfig c, String name, String machine, Address listen, AppCode app) {
        return new MemberOptions();
    }
}
