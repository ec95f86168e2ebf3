package dev.weft.thread.base;

import dev.weft.link.Links;
import dev.weft.loop.Attention;
import dev.weft.loop.Loop;
import dev.weft.membership.Membership;
import dev.weft.membership.View;
import dev.weft.model.Ref;
import dev.weft.placement.Layout;
import dev.weft.placement.ShardMap;
import dev.weft.replication.Shards;
import dev.weft.thread.message.Message;
import dev.weft.thread.message.Messenger;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This member for one <em>incarnation</em>, which lasts from its joining the cluster until it is expelled: who it is,
 * what it knows of the others, and how it talks to them. An expelled process joins again with a new instance. The old
 * one's threads unwind against the old one, which sends nothing more.
 */
public final class LocalMember implements Messenger {
    /** A thread that waits for this member's circumstances to change. */
    public interface Sleeper {
        void wake();
    }

    public final Loop loop;
    public final Links links;
    public final Membership membership;
    public final MonitorNames monitorNames;
    public final long self;

    private final @Nullable Shards shards;
    private Set<Sleeper> stalled = new LinkedHashSet<>();
    private volatile @Nullable String expelled;

    /** Whether this incarnation has raised {@link Attention} for want of a lease. */
    private boolean lapsing;

    private ShardMap searched = Layout.EMPTY;
    private LongSet lagging = LongSet.of();

    /** @param shards null on a client */
    public LocalMember(
            Loop loop, Links links, Membership membership, @Nullable Shards shards, MonitorNames monitorNames) {
        this.loop = loop;
        this.links = links;
        this.membership = membership;
        this.shards = shards;
        this.monitorNames = monitorNames;
        this.self = membership.self();
    }

    public View view() {
        return membership.view();
    }

    public boolean serves(int shard) {
        return shards != null && expelled == null && shards.serves(shard);
    }

    public boolean hasShards() {
        return shards != null;
    }

    public Shards shards() {
        return Objects.requireNonNull(shards);
    }

    public void willUse(Ref ref) {
        if (shards != null) {
            shards.expect(ref);
        }
    }

    public boolean isGone(long member) {
        return view().member(member) == null;
    }

    /** False for a client, and for one that is no member. */
    public boolean isNode(long member) {
        View.Member found = view().member(member);
        return found != null && found.isNode();
    }

    /** See {@link ShardMap#laggingNodes}. Under the loop lock. */
    @SuppressWarnings("ReferenceEquality") // most callers meet the same map
    public LongSet laggingNodes() {
        if (view().shards() != searched) {
            searched = view().shards();
            lagging = searched.laggingNodes();
        }
        return lagging;
    }

    /** Whether every node has declared dead the threads that this member's view kills. */
    public boolean areFencesNoticed() {
        return membership.noticedEpoch() >= view().fenceEpoch();
    }

    public String nameOf(long member) {
        View.Member found = view().member(member);
        return found == null ? view().describeGone(member) : found.name();
    }

    public @Nullable String expelled() {
        return expelled;
    }

    /** From now on it sends nothing and serves no shard. */
    public void expel(String reason) {
        expelled = reason;
        setLapsing(false);
    }

    public void send(long to, Message message) {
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
    public void retryLater(Sleeper sleeper) {
        stalled.add(sleeper);
    }

    public void wakeStalled() {
        if (!stalled.isEmpty()) {
            Set<Sleeper> woken = stalled;
            stalled = new LinkedHashSet<>();
            woken.forEach(Sleeper::wake);
        }
    }

    /** While the lease is over or nearly so, polls look at it, and hold back the threads inside shared objects once it is over. */
    public void setLapsing(boolean now) {
        if (now && !lapsing) {
            Attention.raise();
        } else if (lapsing && !now) {
            Attention.lower();
        }
        lapsing = now;
    }

    /** By the clock, since a thread may thaw before the next tick. Needs no lock. */
    public boolean hasLeaseLapsed() {
        return expelled != null || !membership.leased();
    }
}
