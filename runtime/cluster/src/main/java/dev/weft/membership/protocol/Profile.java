package dev.weft.membership.protocol;

import dev.weft.membership.Levels;
import dev.weft.membership.process.ProcessId;
import dev.weft.model.Address;
import dev.weft.placement.Location;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * What a process says of itself when it joins.
 *
 * @param name unique among nodes; clients may share one
 * @param zone empty if it has none, as no client has
 * @param digest identifies the application's code; empty for a client whose class path is not the nodes' jars
 */
public record Profile(
        String name,
        String machine,
        String zone,
        boolean isNode,
        Address address,
        String digest,
        ProcessId process,
        Levels levels)
        implements Writable {
    // The controllers' logs up to format 4 have only the first of these bits.
    private static final int IS_NODE = 1;
    private static final int HAS_ZONE = 2;
    private static final int HAS_LEVELS = 4;

    /** Of a process of this build. */
    public Profile(
            String name,
            String machine,
            String zone,
            boolean isNode,
            Address address,
            String digest,
            ProcessId process) {
        this(name, machine, zone, isNode, address, digest, process, Levels.OWN);
    }

    public static Profile read(In in) {
        String name = in.string();
        String machine = in.string();
        int bits = in.u8();
        String zone = (bits & HAS_ZONE) == 0 ? "" : in.string();
        return new Profile(
                name,
                machine,
                zone,
                (bits & IS_NODE) != 0,
                Encodings.address(in),
                in.string(),
                ProcessId.read(in),
                (bits & HAS_LEVELS) == 0 ? new Levels(Levels.FIRST, Levels.FIRST) : Levels.read(in));
    }

    @Override
    public void write(Out out) {
        out.string(name).string(machine).u8((isNode ? IS_NODE : 0) | (zone.isEmpty() ? 0 : HAS_ZONE) | HAS_LEVELS);
        if (!zone.isEmpty()) {
            out.string(zone);
        }
        Encodings.address(out, address);
        process.write(out.string(digest));
        levels.write(out);
    }

    public Location location() {
        return new Location(machine, zone);
    }

    /** For logs and errors, such as "node n3". */
    public String title() {
        return title(isNode, name);
    }

    static String title(boolean isNode, String name) {
        return (isNode ? "node " : "client ") + name;
    }
}
