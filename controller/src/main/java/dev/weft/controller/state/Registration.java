package dev.weft.controller.state;

import dev.weft.membership.protocol.Profile;
import dev.weft.membership.protocol.Ticket;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** What the controllers keep of one incarnation. */
public final class Registration implements Writable {
    private final long incarnation;
    private final Ticket ticket;
    private final Profile profile;

    /** How many of its reports the shard map has applied. The lease loop reads it too. */
    volatile long placed;

    /** The serial of the report that its stuck threads were taken from. */
    long stuckSerial;

    Registration(long incarnation, Ticket ticket, Profile profile) {
        this.incarnation = incarnation;
        this.ticket = ticket;
        this.profile = profile;
    }

    static Registration read(In in) {
        Registration member = new Registration(in.varint(), Ticket.read(in), Profile.read(in));
        member.placed = in.varint();
        member.stuckSerial = in.varint();
        return member;
    }

    @Override
    public void write(Out out) {
        ticket.write(out.varint(incarnation));
        profile.write(out);
        out.varint(placed).varint(stuckSerial);
    }

    public long incarnation() {
        return incarnation;
    }

    public Ticket ticket() {
        return ticket;
    }

    public Profile profile() {
        return profile;
    }

    public long placed() {
        return placed;
    }

    public long stuckSerial() {
        return stuckSerial;
    }

    /** What stays the same when a process joins again: a node's name, which also outlives the process, or a session. */
    static String identity(Profile profile, Ticket ticket) {
        return profile.isNode() ? "node " + profile.name() : "client " + ticket.session();
    }

    String identity() {
        return identity(profile, ticket);
    }
}
