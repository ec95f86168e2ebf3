package dev.weft.controller.lease;

import dev.weft.controller.quorum.PeerMessage.Complained;
import dev.weft.controller.quorum.Ticks;
import dev.weft.controller.state.ClusterState;
import dev.weft.controller.state.Command;
import dev.weft.membership.protocol.Profile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gathers complaints of broken links on the leader, and evicts one end of each: first those that the controllers cannot
 * hear either, then between two nodes the one in most complaints, and then clients.
 *
 * <p>TCP can deliver a complaint long after its link has healed. A member repeats a true one, so nothing is done until
 * some complaint has come again, later than the backlog that it may have been part of.
 *
 * <p>Each such eviction makes work for every member, which can make more links seem broken. So only a few go at a time. The callers
 * behind the other links get their errors from their own deadlines meanwhile.
 */
final class Complaints {
    private static final int GATHER_TICKS = Ticks.ofMillis(300);
    private static final int REPEAT_TICKS = Ticks.ofMillis(150);
    private static final int FORGET_TICKS = Ticks.ofMillis(1_000);

    /** In this time, at most two machines' worth of members go, or one in fifty if that is more. */
    private static final int QUOTA_TICKS = Ticks.ofMillis(5_000);

    private static final int LEAST_QUOTA = 8;
    private static final int MEMBERS_PER_QUOTA = 50;

    /** Any more must come again later. */
    private static final int MOST_OPEN = 8_192;

    private final Watch watch;

    /** The ticks of the latest evictions. */
    private final ArrayDeque<Long> evictedAt = new ArrayDeque<>();

    private final Map<Complained, Long> firstAt = new LinkedHashMap<>();
    private final Set<Complained> open = firstAt.keySet();
    private final Set<Complained> repeated = new HashSet<>();

    Complaints(Watch watch) {
        this.watch = watch;
    }

    void add(Complained complaint) {
        if (open.size() >= MOST_OPEN && !open.contains(complaint)) {
            return;
        }
        if (watch.now() - firstAt.computeIfAbsent(complaint, _ -> watch.now()) >= REPEAT_TICKS) {
            repeated.add(complaint);
        }
    }

    List<Command> verdicts(ClusterState state, SuspicionQuorum suspicions) {
        List<Command> verdicts = new ArrayList<>();
        open.removeIf(complaint -> age(complaint) > FORGET_TICKS && !repeated.contains(complaint));
        if (repeated.stream().noneMatch(complaint -> age(complaint) >= GATHER_TICKS)) {
            return verdicts;
        }
        repeated.clear();
        // A pause explains a complaint. If the link is still broken after it, the complaint will come again.
        open.removeIf(complaint -> complaint.by() == complaint.of()
                || ends(complaint).anyMatch(end -> state.member(end) == null || watch.justReturned(end)));
        Set<Long> concerned = open.stream().flatMap(Complaints::ends).collect(Collectors.toSet());
        for (long member : suspicions.quiet()) {
            if (concerned.contains(member) && !close(member).isEmpty()) {
                verdicts.add(new Command.Evict(member, "neither its peers nor the controllers could reach it"));
            }
        }
        evictedAt.removeIf(tick -> watch.now() - tick >= QUOTA_TICKS);
        int quota = Math.max(LEAST_QUOTA, state.members().size() / MEMBERS_PER_QUOTA);
        while (!open.isEmpty() && evictedAt.size() < quota) {
            evictedAt.add(watch.now());
            long victim = victim(state);
            List<Long> accusers = close(victim);
            String others = accusers.size() > 1 ? " and " + (accusers.size() - 1) + " more" : "";
            String reason = "the link between it and "
                    + profile(state, accusers.getFirst()).title() + others + " was broken";
            verdicts.add(new Command.Evict(victim, reason, false, accusers));
        }
        open.clear();
        return verdicts;
    }

    private long age(Complained complaint) {
        return watch.now() - Objects.requireNonNull(firstAt.get(complaint));
    }

    /** Links between nodes come first: a node that is cut off from everybody then costs no client. */
    private long victim(ClusterState state) {
        Predicate<Long> isNode = member -> profile(state, member).isNode();
        List<Long> candidates = open.stream()
                .filter(complaint -> ends(complaint).allMatch(isNode))
                .flatMap(Complaints::ends)
                .toList();
        if (candidates.isEmpty()) {
            candidates = open.stream()
                    .flatMap(Complaints::ends)
                    .filter(isNode.negate())
                    .toList();
        }
        Map<Long, Integer> counts = new TreeMap<>();
        candidates.forEach(member -> counts.merge(member, 1, Integer::sum));
        int most = Collections.max(counts.values());
        counts.values().removeIf(count -> count < most);
        Set<Long> accused = open.stream().map(Complained::of).collect(Collectors.toSet());
        // Of equals, spare one that this controller hears, then one that holds a shard's second copy, then an accuser,
        // then the one that has served longer.
        return Collections.max(
                counts.keySet(),
                Comparator.<Long, Boolean>comparing(watch::isQuiet)
                        .thenComparing(member -> !state.placer().critical(member))
                        .thenComparing(accused::contains)
                        .thenComparing(Comparator.naturalOrder()));
    }

    /** Drops the member's complaints, made or received, and returns their other ends. */
    private List<Long> close(long member) {
        Predicate<Complained> involves = complaint -> complaint.by() == member || complaint.of() == member;
        List<Long> others = open.stream()
                .filter(involves)
                .flatMap(Complaints::ends)
                .filter(end -> end != member)
                .distinct()
                .toList();
        open.removeIf(involves);
        return others;
    }

    private static Stream<Long> ends(Complained complaint) {
        return Stream.of(complaint.by(), complaint.of());
    }

    private static Profile profile(ClusterState state, long member) {
        return Objects.requireNonNull(state.member(member)).profile();
    }
}
