package dev.weft.sim.cluster;

import dev.weft.link.Links;
import dev.weft.membership.Membership;
import dev.weft.sim.world.SimProcess;
import dev.weft.thread.message.Follow;
import dev.weft.thread.message.Interrupt;
import dev.weft.wire.In;
import dev.weft.wire.Writable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The thread runtime's links, whose messages can be made to queue as they do on a member that has too much to do. */
public final class SlowLinks implements Links {
    private final Links links;
    private final SimProcess process;
    private final Membership membership;
    private final ArrayDeque<Runnable> queued = new ArrayDeque<>();

    /** By sender. */
    private final Map<Long, ArrayDeque<Runnable>> heldLinks = new HashMap<>();

    /** The incarnation whose messages queue, or 0. */
    private long holding;

    private BiConsumer<Long, Writable> onSend = (_, _) -> {};

    /** Copies of interrupts that this process has sent. */
    public int interruptsSent;

    SlowLinks(Links links, SimProcess process, Membership membership) {
        this.links = links;
        this.process = process;
        this.membership = membership;
    }

    /** The listener is given each message that leaves, with its receiver. */
    public void onSend(BiConsumer<Long, Writable> listener) {
        onSend = listener;
    }

    /** It ends with the incarnation. Returns what lets the messages through again. */
    public Runnable hold() {
        holding = membership.self();
        return () -> process.execute(() -> {
            holding = 0;
            while (!queued.isEmpty()) {
                queued.remove().run();
            }
        });
    }

    /** The same for only one sender's calls, returns and what follows them. */
    public Runnable holdThreadsFrom(long sender) {
        heldLinks.put(sender, new ArrayDeque<>());
        return () -> process.execute(
                () -> Objects.requireNonNull(heldLinks.remove(sender)).forEach(Runnable::run));
    }

    @Override
    public void handle(Lane lane, Handler handler) {
        links.handle(lane, (from, message) -> {
            ArrayDeque<Runnable> queue = holding != 0 && holding == membership.self()
                    ? queued
                    : lane == Lane.THREADS ? heldLinks.get(from) : null;
            if (queue == null) {
                handler.receive(from, message);
                return;
            }
            int length = message.remaining();
            int start = message.skip(length);
            In copy = new In(Arrays.copyOfRange(message.array(), start, start + length));
            long self = membership.self();
            queue.add(() -> {
                if (membership.self() == self && membership.view().member(from) != null) {
                    handler.receive(from, copy);
                }
            });
        });
    }

    @Override
    public void send(long to, Lane lane, Writable message) {
        Writable inner = message instanceof Follow follow ? follow.inner() : message;
        interruptsSent += inner instanceof Interrupt ? 1 : 0;
        onSend.accept(to, inner);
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
