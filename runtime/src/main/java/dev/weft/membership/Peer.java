package dev.weft.membership;

import dev.weft.model.Address;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** A member, as other members know it. */
public record Peer(long incarnation, String name, String machine, boolean isNode, Address address)
        implements View.Member, Writable {
    public static Peer of(long incarnation, Profile profile) {
        return new Peer(incarnation, profile.name(), profile.machine(), profile.isNode(), profile.address());
    }

    public static Peer read(In in) {
        return new Peer(in.varint(), in.string(), in.string(), in.bool(), Codec.address(in));
    }

    @Override
    public void write(Out out) {
        Codec.address(out.varint(incarnation).string(name).string(machine).bool(isNode), address);
    }
}
