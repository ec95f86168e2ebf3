package dev.weft.sim.cluster;

import dev.weft.link.Links;
import dev.weft.membership.Membership;
import dev.weft.sim.world.Timeline;
import dev.weft.thread.message.Follow;
import dev.weft.thread.message.Interrupt;
import dev.weft.wire.Writable;

/**
 * The thread runtime's links, with a check that no client passes a record on. A failover asks only the nodes what they hold, so
 * a record that came from a client could be one that its shard has given up.
 */
record CheckedLinks(Links links, Timeline timeline, Membership membership, boolean isNode) implements Links {
    @Override
    public void handle(Lane lane, Handler handler) {
        links.handle(lane, handler);
    }

    @Override
    public void send(long to, Lane lane, Writable message) {
        Writable inner = message instanceof Follow follow ? follow.inner() : message;
        if (!isNode && inner instanceof Interrupt interrupt && interrupt.hasRecords()) {
            timeline.fail("Causality", "client " + membership.self() + " passes on an interrupt's records");
        }
        links.send(to, lane, message);
    }

    @Override
    public void hurry(long peer) {
        links.hurry(peer);
    }

    @Override
    public long backlog(long peer, Lane lane) {
        return links.backlog(peer, lane);
    }

    @Override
    public void expect(long peer, int change) {
        links.expect(peer, change);
    }
}
