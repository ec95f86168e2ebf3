package dev.weft.membership.protocol;

import dev.weft.membership.View;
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
        return new Peer(in.varint(), in.string(), in.string(), in.bool(), Encodings.address(in));
    }

    @Override
    public void write(Out out) {
        Encodings.address(out.varint(incarnation).string(name).string(machine).bool(isNode), address);
    }
}
