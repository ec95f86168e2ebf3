package dev.weft.check.judge;

import dev.weft.check.record.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Where each object was. An object comes to a node only while that node owns its shard. When the shard moves, an object
 * that is in use stays behind on loan. The loan is over once no operation uses the object, a thread has found it on
 * another node, or its node has been evicted.
 */
final class Whereabouts {
    /** How long a failed thread's frames, or a faulty node's hold on an object, may outlast what the record shows. */
    private static final long CLEAN_UP = ThreadRules.FAILURE_LIMIT;

    private final Watched watched;
    private final Timeline timeline;
    private final Map<Long, List<Use>> uses = new HashMap<>();
    private final Map<Long, List<Stay>> stays = new HashMap<>();

    /**
     * An object's time on a node, which begins with the node's term. A thread that found the object there was under way
     * until {@code seenTo}. From then until {@code to} the record does not show where the object was.
     */
    record Stay(Watched.Term term, long seenTo, long to) {
        String node() {
            return term.node();
        }
    }

    /** One operation's time with an object. If {@code node} is known, the thread had found it there by {@code foundBy}. */
    private record Use(long from, long to, @Nullable String node, long foundBy) {}

    Whereabouts(Watched watched, Timeline timeline) {
        this.watched = watched;
        this.timeline = timeline;
    }

    /** Every operation is added before the first question, also those that never ended. */
    void add(Operation op) {
        if (op.dependsOnEveryNode()) {
            return;
        }
        long[] objects = op.objects();
        List<String> nodes = op.trail();
        long foundBy = op.find(Event.Trail.class).map(Event.Trail::at).orElse(op.to());
        long to = op.ended().outcome() == Event.Outcome.RETURNED ? op.to() : op.to() + CLEAN_UP;
        for (int i = 0; i < objects.length; i++) {
            String node = i < nodes.size() ? nodes.get(i).intern() : null;
            uses.computeIfAbsent(objects[i], _ -> new ArrayList<>()).add(new Use(op.from(), to, node, foundBy));
        }
    }

    /** The object's stays that reach into this span, oldest first. */
    List<Stay> of(long object, long from, long to) {
        return stays.computeIfAbsent(object, this::trace).stream()
                .filter(stay ->
                        stay.term.from() - timeline.clockError() <= to && from <= stay.to + timeline.clockError())
                .toList();
    }

    /** The same, with the earlier stays from which a thread that began then may have left a stub. None outlives its node's eviction. */
    List<Stay> withStubs(long object, long began, long from, long to) {
        return of(object, began, to).stream()
                .filter(stay -> from <= Math.max(stay.to, evictedBy(stay.term)) + timeline.clockError())
                .toList();
    }

    /** The time for which the node had owned the object's shard when the operation began, if it did. */
    Optional<Watched.Term> termAround(Operation op, long object, String node) {
        return watched.terms(object).stream()
                .filter(term -> term.node().equals(node) && term.firstSeen() <= op.from() && op.from() <= term.to())
                .findAny();
    }

    /** Whether some shard has gone to a new owner in this span. */
    boolean hasAnyMoved(long from, long to) {
        return watched.hasChanged(from, to);
    }

    private List<Stay> trace(long object) {
        List<Use> ofObject = uses.getOrDefault(object, new ArrayList<>());
        ofObject.sort(Comparator.comparingLong(Use::from));
        return watched.terms(object).stream().map(term -> stay(term, ofObject)).toList();
    }

    private Stay stay(Watched.Term term, List<Use> ofObject) {
        long idle = idleFrom(term.to(), ofObject);
        if (timeline.hit(List.of(term.node()), idle, idle)) {
            // Callers still go to a node that could not give the object back, or wait for its failover.
            idle = idleFrom(idle + CLEAN_UP, ofObject);
        }
        long to = Math.max(term.to(), Math.min(idle, goneBy(term, ofObject)));
        long seenTo = ofObject.stream()
                .filter(use -> term.node().equals(use.node) && use.from <= to)
                .mapToLong(Use::to)
                .reduce(term.lastSeen(), Math::max);
        return new Stay(term, Math.min(seenTo, to), to);
    }

    /** The first time from this one on at which no operation used the object. */
    private long idleFrom(long time, List<Use> ofObject) {
        long idle = time;
        for (Use use : ofObject) {
            if (use.from > idle + timeline.clockError()) {
                break;
            }
            idle = Math.max(idle, use.to);
        }
        return idle;
    }

    /** The first proof that the object had left. A thread that began during the term may have met it before it came. */
    private long goneBy(Watched.Term term, List<Use> ofObject) {
        return ofObject.stream()
                .filter(use -> use.node != null && !use.node.equals(term.node()))
                .filter(use -> use.from > term.to() + timeline.clockError())
                .mapToLong(Use::foundBy)
                .reduce(evictedBy(term), Math::min);
    }

    /** When the first eviction of the node after that term had cleared it. */
    private long evictedBy(Watched.Term term) {
        return watched.evictions().stream()
                .filter(eviction -> eviction.node().equals(term.node()) && eviction.at() >= term.lastSeen())
                .mapToLong(eviction -> eviction.at() + CLEAN_UP)
                .reduce(Watched.NEVER, Math::min);
    }
}
