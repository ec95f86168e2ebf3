package dev.weft.survey;

import dev.weft.inspect.Query;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.membership.protocol.Departure;
import dev.weft.wire.In;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;

/** One look at the members that the controllers listed at its start. A member that fails to answer is not asked again. */
public final class Survey {
    static final Duration QUIET_LIMIT = Duration.ofSeconds(2);
    private static final long SILENT_MILLIS = 1000;

    private final Surveyor surveyor;
    private final ClusterStatus status;
    private final Map<Long, MemberInfo> members = new LinkedHashMap<>();
    private final Map<Long, String> troubles = new TreeMap<>();

    /** One row of a member's answer. */
    public record From<T>(long member, T row) {}

    public Survey(Surveyor surveyor, ClusterStatus status) {
        this.surveyor = surveyor;
        this.status = status;
        status.members().forEach(member -> members.put(member.incarnation(), member));
    }

    public ClusterStatus status() {
        return status;
    }

    public <T> List<From<T>> askAll(Query query, Function<In, T> reader) throws InterruptedException {
        return ask(members.keySet(), query, reader);
    }

    public <T> List<From<T>> ask(Collection<Long> whom, Query query, Function<In, T> reader)
            throws InterruptedException {
        return ask(whom, query, reader, QUIET_LIMIT);
    }

    <T> List<From<T>> ask(Collection<Long> whom, Query query, Function<In, T> reader, Duration limit)
            throws InterruptedException {
        return askEach(whom, _ -> query, reader, limit);
    }

    /** Asks every member a question of its own. */
    <T> List<From<T>> askEach(LongFunction<Query> queryFor, Function<In, T> reader) throws InterruptedException {
        return askEach(members.keySet(), queryFor, reader, QUIET_LIMIT);
    }

    <T> List<From<T>> askEach(
            Collection<Long> whom, LongFunction<Query> queryFor, Function<In, T> reader, Duration limit)
            throws InterruptedException {
        Surveyor.Replies replies = surveyor.ask(
                whom.stream().distinct().filter(this::answers).map(members::get).toList(), queryFor, limit);
        troubles.putAll(replies.troubles());
        List<From<T>> rows = new ArrayList<>();
        replies.answers().forEach((member, bytes) -> {
            for (In in = new In(bytes); in.remaining() > 0; ) {
                rows.add(new From<>(member, reader.apply(in)));
            }
        });
        return rows;
    }

    /** The nodes that the controllers hear. */
    List<Long> heardNodes() {
        return members.values().stream()
                .filter(member -> member.profile().isNode() && member.silentMillis() <= SILENT_MILLIS)
                .map(MemberInfo::incarnation)
                .toList();
    }

    Set<Long> members() {
        return members.keySet();
    }

    /** Whether it is a member, and has answered everything so far. */
    boolean answers(long member) {
        return members.containsKey(member) && !troubles.containsKey(member);
    }

    public String nameOf(long member) {
        MemberInfo info = members.get(member);
        return info != null
                ? info.profile().name()
                : status.evictions().stream()
                        .filter(gone -> gone.incarnation() == member)
                        .map(Survey::nameOf)
                        .findAny()
                        .orElse("incarnation " + member);
    }

    private static String nameOf(Departure gone) {
        return gone.title().substring(gone.title().indexOf(' ') + 1);
    }

    public Coverage coverage() {
        List<Coverage.Gap> missing = new ArrayList<>();
        troubles.forEach((member, why) -> missing.add(new Coverage.Gap(nameOf(member), why)));
        Map<String, String> lastEviction = new HashMap<>();
        for (Departure gone : status.evictions()) {
            Coverage.Gap gap = new Coverage.Gap(nameOf(gone), "evicted because " + gone.reason());
            if (gone.epoch() > status.stableEpoch() && gone.epoch() <= status.fenceEpoch()) {
                missing.add(gap); // its threads are not fenced, so they may still hold locks
            }
            lastEviction.put(gone.title(), gap.why());
        }
        if (members.isEmpty() && status.controllers().stream().noneMatch(ClusterStatus.ControllerInfo::caughtUp)) {
            missing.add(new Coverage.Gap("every member", "no controller that answers knows the members yet"));
        }
        Map<String, Coverage.Gap> down = new TreeMap<>();
        for (ClusterStatus.AbsentNode node : status.absentNodes()) {
            String why = lastEviction.getOrDefault(node.title(), "it has not joined again");
            down.put(node.name(), new Coverage.Gap(node.name(), why));
        }
        missing.forEach(gap -> down.remove(gap.member()));
        return new Coverage(missing.isEmpty(), missing, List.copyOf(down.values()));
    }
}
