package dev.weft.membership.protocol;

import dev.weft.membership.process.ProcessId;
import dev.weft.model.Address;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What a process says of itself when it joins.
 *
 * @param name unique among nodes; clients may share one
 * @param digest identifies the application's code; empty for a client whose class path is not the nodes' jars
 */
public record Profile(String name, String machine, boolean isNode, Address address, String digest, ProcessId process)
        implements Writable {
    public static Profile read(In in) {
        return new Profile(in.string(), in.string(), in.bool(), Encodings.address(in), in.string(), ProcessId.read(in));
    }

    @Override
    public void write(Out out) {
        out.string(name).string(machine).bool(isNode);
        Encodings.address(out, address);
        process.write(out.string(digest));
    }

    /** For logs and errors, such as "node n3". */
    public String title() {
        return title(isNode, name);
    }

    static String title(boolean isNode, String name) {
        return (isNode ? "node " : "client ") + name;
    }
}
