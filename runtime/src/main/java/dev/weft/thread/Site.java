package dev.weft.thread;

import dev.weft.link.Links;
import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.replication.Shards;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This member from one joining of the cluster until it is expelled: who it is, what it knows of the others, and how it
 * talks to them. An expelled member starts a new site. The old one's threads unwind against the old one, which says
 * nothing more to anyone.
 */
final class Site implements Messenger {
    /** A thread that waits for this member's circumstances to change. */
    interface Sleeper {
        void wake();
    }

    final Loop loop;
    final Links links;
    final Membership membership;
    final MonitorNames monitorNames;
    final long self;

    private final @Nullable Shards shards;
    private Set<Sleeper> stalled = new LinkedHashSet<>();
    private @Nullable String expelled;

    /** Whether this site has raised {@link Attention} for want of a lease. Polls read it without the lock. */
    volatile boolean lapsed;

    /** @param shards null on a client */
    Site(Loop loop, Links links, Membership membership, @Nullable Shards shards, MonitorNames monitorNames) {
        this.loop = loop;
        this.links = links;
        this.membership = membership;
        this.shards = shards;
        this.monitorNames = monitorNames;
        this.self = membership.self();
    }

    View view() {
        return membership.view();
    }

    boolean serves(int shard) {
        return shards != null && expelled == null && shards.serves(shard);
    }

    boolean hasShards() {
        return shards != null;
    }

    Shards shards() {
        return Objects.requireNonNull(shards);
    }

    void willUse(Ref ref) {
        if (shards != null) {
            shards.expect(ref);
        }
    }

    boolean isGone(long member) {
        return view().member(member) == null;
    }

    String nameOf(long member) {
        View.Member found = view().member(member);
        return found == null ? view().describeGone(member) : found.name();
    }

    @Nullable
    String expelled() {
        return expelled;
    }

    /** From now on it sends nothing and serves no shard. */
    void expel(String reason) {
        expelled = reason;
        setLapsed(false);
    }

    void send(long to, Message message) {
        send(to, Links.Lane.THREADS, message);
    }

    @Override
    public void send(long to, Links.Lane lane, Message message) {
        if (expelled == null) {
            links.send(to, lane, message);
        }
    }

    @Override
    public void expect(long peer, int change) {
        if (expelled == null) {
            links.expect(peer, change);
        }
    }

    /** Has the thread woken at the next change of view, service or lease, and at the next tick. */
    void retryLater(Sleeper sleeper) {
        stalled.add(sleeper);
    }

    void wakeStalled() {
        if (!stalled.isEmpty()) {
            Set<Sleeper> woken = stalled;
            stalled = new LinkedHashSet<>();
            woken.forEach(Sleeper::wake);
        }
    }

    /** While the lease has lapsed, polls hold back the threads that are inside shared objects. */
    void setLapsed(boolean now) {
        if (now && !lapsed) {
            Attention.raise();
        } else if (lapsed && !now) {
            Attention.lower();
        }
        lapsed = now;
    }
}
