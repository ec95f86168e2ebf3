package dev.weft.thread.base;

import dev.weft.link.Links;
import dev.weft.membership.View;
import dev.weft.model.ThreadId;
import dev.weft.thread.message.Message;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The threads that have failed without an eviction while their heads may live on, as behind a broken link. No view tells
 * of them, and the notice along their chains may be held up. Yet once a caller has its error, the head must not write.
 *
 * <p>So each origin lists such threads until they are fenced, and sends the list to every node. Each member also sends
 * what it knows of all lists ahead of its other messages, as it does its view. Whatever follows from the error thus finds
 * the news there before it, by whichever route in the cluster it comes.
 *
 * <p>The error may also go by the outside, to a writer on a node that the origin cannot reach. So the origin asks a few
 * nodes, its <em>relays</em>, to send the list to every member, and keeps the error back until one has. If it reaches
 * none, the controllers put the death in the view instead. An origin that does not reach them either waits until it has
 * lost its membership, even past the 5 s. Guarded by the loop lock.
 */
public final class GivenUpThreads {
    private static final int RELAYS = 3;
    private static final int CONDEMNED_AT_ONCE = 1_024;

    /** One origin's list, as far as this member knows it. */
    private static final class Roll {
        final NavigableMap<Long, Long> threadAt = new TreeMap<>();
        final Map<Long, Long> placeOf = new HashMap<>();
        /** For each peer and lane, the first place that it has not been sent. */
        final Long2LongOpenHashMap sentUpTo = new Long2LongOpenHashMap();

        long floor;
        long end;
        long changedAt;
    }

    private final LocalMember local;
    private final Map<Long, Roll> rolls = new LinkedHashMap<>();
    /** For each peer and lane, how many changes there had been when it was last told. */
    private final Long2LongOpenHashMap toldAt = new Long2LongOpenHashMap();

    private long changes;
    private boolean broadcastIsDue;

    /** For each relay, the first place of this member's own list that it has not been asked for. */
    private final Long2LongOpenHashMap askedUpTo = new Long2LongOpenHashMap();

    /** The entries of that list that neither a relay nor the view has passed on. */
    private final NavigableMap<Long, Long> untold = new TreeMap<>();

    private boolean retryIsDue;

    GivenUpThreads(LocalMember local) {
        this.local = local;
    }

    public boolean has(ThreadId thread) {
        Roll roll = rolls.isEmpty() ? null : rolls.get(thread.origin());
        return roll != null && roll.placeOf.containsKey(thread.number());
    }

    /** For the thread's origin, before anybody has its error. */
    public void add(ThreadId thread) {
        Roll own = rolls.computeIfAbsent(local.self, _ -> new Roll());
        if (!put(own, own.end, thread.number())) {
            return;
        }
        untold.put(own.end - 1, thread.number());
        if (!broadcastIsDue) {
            broadcastIsDue = true;
            local.loop.atBatchEnd(() -> {
                broadcastIsDue = false;
                broadcast();
            });
        }
    }

    private void broadcast() {
        for (View.Member member : local.view().members()) {
            if (member.isNode()) {
                tell(member.incarnation(), Links.Lane.URGENT);
            }
        }
    }

    /** The thread is fenced, as far as this member goes. Only its origin speaks for all. */
    public void fenced(ThreadId thread) {
        Roll own = thread.origin() == local.self ? rolls.get(local.self) : null;
        Long place = own == null ? null : own.placeOf.remove(thread.number());
        if (own != null && place != null) {
            own.threadAt.remove(place);
            untold.remove(place);
            raiseFloor(own, own.threadAt.isEmpty() ? own.end : own.threadAt.firstKey());
        }
    }

    /** Returns the threads that are news here. */
    public List<ThreadId> hear(Message.GivenUp news) {
        List<ThreadId> threads = new ArrayList<>();
        if (!local.isGone(news.origin())) {
            Roll roll = rolls.computeIfAbsent(news.origin(), _ -> new Roll());
            raiseFloor(roll, news.floor());
            long[] entries = news.entries();
            for (int i = 0; i < entries.length; i += 2) {
                if (entries[i] >= roll.floor && put(roll, entries[i], entries[i + 1])) {
                    threads.add(new ThreadId(news.origin(), entries[i + 1]));
                }
            }
        }
        return threads;
    }

    /** Whether this is the origin of the thread, and must not tell of its failure yet. */
    public boolean isUntold(ThreadId thread) {
        return local.expelled() == null && untold.containsKey(ownPlace(thread));
    }

    /** -1 if this member's own list lacks the thread. */
    private long ownPlace(ThreadId thread) {
        Roll own = thread.origin() == local.self ? rolls.get(local.self) : null;
        return own == null ? -1 : own.placeOf.getOrDefault(thread.number(), -1L);
    }

    /** Asks that many. While none answers, it asks more at each tick, and after two ticks the controllers as well. */
    private void askRelays(Roll own, int count) {
        long end = own.end;
        List<Long> relays = relays();
        if (relays.isEmpty()) {
            relayed(end);
            return;
        }
        for (long relay : relays.subList(0, Math.min(count, relays.size()))) {
            if (askedUpTo.put(relay, end) < end) {
                local.send(relay, Links.Lane.URGENT, new Message.Relay(end));
            }
        }
        if (count > 2 * RELAYS) {
            local.membership.condemn(
                    untold.values().stream().limit(CONDEMNED_AT_ONCE).toList());
        }
        if (!retryIsDue) {
            retryIsDue = true;
            local.loop.schedule(Limits.TICK_NANOS, () -> {
                retryIsDue = false;
                if (!untold.isEmpty() && local.expelled() == null) {
                    askRelays(own, untold.firstKey() < end ? count + RELAYS : RELAYS);
                }
            });
        }
    }

    /** In the order of asking. Nodes on this machine may share its fault, so they count only if there are no others. */
    private List<Long> relays() {
        View.Member self = local.view().member(local.self);
        List<View.Member> nodes = local.view().members().stream()
                .filter(member -> member.isNode() && member.incarnation() != local.self)
                .toList();
        List<View.Member> elsewhere = nodes.stream()
                .filter(node -> self == null || !node.machine().equals(self.machine()))
                .toList();
        return (elsewhere.isEmpty() ? nodes : elsewhere)
                .stream()
                        .map(View.Member::incarnation)
                        .sorted(Comparator.comparingLong(node -> HashCommon.mix(node ^ HashCommon.mix(local.self))))
                        .toList();
    }

    /**
     * On a relay, which has had the origin's list up to that place. Clients are told too, since one may be alone in
     * reaching the head's node.
     */
    public void relay(long origin, long end) {
        for (View.Member member : local.view().members()) {
            tell(member.incarnation(), Links.Lane.URGENT);
        }
        local.send(origin, Links.Lane.URGENT, new Message.Relayed(end));
    }

    /** On the origin. */
    public void relayed(long end) {
        if (!untold.headMap(end).isEmpty()) {
            untold.headMap(end).clear();
            local.wakeStalled();
        }
    }

    /** The view has the thread's death, so the controllers have sent that to every member. */
    public void condemned(ThreadId thread) {
        untold.remove(ownPlace(thread));
    }

    private boolean put(Roll roll, long place, long thread) {
        if (roll.placeOf.putIfAbsent(thread, place) != null) {
            return false;
        }
        roll.threadAt.put(place, thread);
        roll.end = Math.max(roll.end, place + 1);
        roll.changedAt = ++changes;
        return true;
    }

    private void raiseFloor(Roll roll, long floor) {
        if (floor > roll.floor) {
            roll.threadAt.headMap(floor).values().forEach(roll.placeOf::remove);
            roll.threadAt.headMap(floor).clear();
            roll.floor = floor;
            roll.changedAt = ++changes;
        }
    }

    /** The view speaks for an origin that is gone. */
    public void forgetGone() {
        rolls.keySet().removeIf(local::isGone);
        askedUpTo.keySet().removeIf((long relay) -> local.isGone(relay));
        toldAt.keySet().removeIf((long route) -> local.isGone(route >> 1));
        rolls.values().forEach(roll -> roll.sentUpTo.keySet().retainAll(toldAt.keySet()));
    }

    /** Sends the peer what it has not had on that lane. */
    void tell(long peer, Links.Lane lane) {
        if (rolls.isEmpty() || peer == local.self) {
            return;
        }
        long route = peer << 1 | (lane == Links.Lane.URGENT ? 1 : 0);
        long before = toldAt.put(route, changes);
        if (before == changes) {
            return;
        }
        rolls.forEach((origin, roll) -> {
            if (roll.changedAt > before && origin != peer) {
                LongArrayList entries = new LongArrayList();
                roll.threadAt.tailMap(roll.sentUpTo.put(route, roll.end)).forEach((Long place, Long thread) -> {
                    entries.add(place.longValue());
                    entries.add(thread.longValue());
                });
                local.send(peer, lane, new Message.GivenUp(origin, roll.floor, entries.toLongArray()));
            }
        });
    }
}
