package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Fault;
import dev.weft.check.record.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Judges the record files and fault lists under a folder. */
public final class Judge {
    private static final long BYTES_PER_SLICE = 256 << 20;
    /** In each 10 s of a fault: once for it, and once for another that overlaps it. More means the cluster does not settle. */
    private static final int MAX_EVICTIONS_PER_FAULT = 2;

    private final Verdict verdict = new Verdict();
    private final List<Path> files;
    private final List<Fault> faults;
    private final Map<Event.Kind, Long> returned = new EnumMap<>(Event.Kind.class);
    private long failed;
    private long failedInUndoings;

    private Judge(Path folder) throws IOException {
        files = RecordFile.under(folder);
        faults = Fault.under(folder);
    }

    /** {@code clockError} is how far the clocks of the machines that wrote the record may differ. */
    public static Verdict judge(Path folder, Duration clockError) throws IOException {
        return new Judge(folder).judge(clockError.toNanos() / 1_000);
    }

    private Verdict judge(long clockError) throws IOException {
        Set<String> clients = new HashSet<>();
        Watched watched = new Watched();
        long bytes = 0;
        for (Path file : files) {
            bytes += Files.size(file);
            RecordFile.read(file, event -> {
                switch (event) {
                    case Event.Opened(String process) -> clients.add(process);
                    case Event.OfCluster seen -> watched.add(seen);
                    default -> {}
                }
            });
        }
        Timeline timeline = new Timeline(faults, clients, watched, clockError);
        List<Event.Evicted> evictions = watched.evictions();
        verdict.summarise("%d faults, %d evictions of nodes"
                .formatted(
                        faults.stream()
                                .filter(fault -> !Stayers.isOne(fault))
                                .map(Fault::start)
                                .distinct()
                                .count(),
                        evictions.size()));
        Undoings undoings = new Undoings(clockError);
        judgeOperations(new Touches(timeline, locateObjects(watched, timeline, undoings), true), undoings);
        new DataRules(files, timeline, verdict).judge((int) (bytes / BYTES_PER_SLICE) + 1);
        for (Path file : files) {
            FeedRules.judge(file, verdict);
        }
        for (Event.Evicted eviction : evictions) {
            verdict.check(
                    Rule.HEALTH,
                    timeline.hit(List.of(eviction.node()), eviction.at(), eviction.at())
                            || isRestartOfARoll(eviction, evictions),
                    () -> "no fault touched %s, which was out at %d: %s"
                            .formatted(eviction.node(), eviction.at() / 1_000, eviction.reason()));
        }
        for (Fault fault : faults) {
            long most = mostEvictionsOfOneNode(evictions, fault);
            verdict.check(
                    Rule.HEALTH,
                    most <= MAX_EVICTIONS_PER_FAULT * (1 + (fault.end() - fault.start()) / Timeline.RECOVERY),
                    () -> "a node was evicted " + most + " times during " + fault.toLine());
            switch (fault.effect()) {
                case POWERED_OFF -> verdict.tested(Rule.P9);
                case DISK_CHANGED -> verdict.tested(Rule.P10);
                case SLOWED -> SlowRules.judge(fault, watched, timeline, verdict);
                default -> {}
            }
        }
        verdict.check(
                Rule.RECORD,
                returned.containsKey(Event.Kind.SWEEP) && returned.size() > 1,
                () -> "it lacks the workload, or the sweep that reads every object at the end");
        verdict.check(Rule.RECORD, watched.hasOwners(), () -> "it lacks watch.record, which has the shards' owners");
        return verdict;
    }

    /** A roll restarts its node once, after the drain. */
    private boolean isRestartOfARoll(Event.Evicted eviction, List<Event.Evicted> evictions) {
        return faults.stream()
                .filter(fault -> fault.rolls(eviction.node(), eviction.at()))
                .anyMatch(roll -> evictions.stream()
                        .noneMatch(later -> later.at() > eviction.at() && roll.rolls(later.node(), later.at())));
    }

    private static long mostEvictionsOfOneNode(List<Event.Evicted> evictions, Fault fault) {
        Map<String, Long> counts = evictions.stream()
                .filter(eviction -> fault.start() <= eviction.at() && eviction.at() <= fault.end())
                .collect(Collectors.groupingBy(Event.Evicted::node, Collectors.counting()));
        return counts.values().stream().reduce(0L, Math::max);
    }

    private Whereabouts locateObjects(Watched watched, Timeline timeline, Undoings undoings) throws IOException {
        Whereabouts whereabouts = new Whereabouts(watched, timeline);
        for (Path file : files) {
            Consumer<Operation> note = whereabouts::add;
            Operation.read(file, note.andThen(undoings::add)).operations().forEach(whereabouts::add);
        }
        return whereabouts;
    }

    private void judgeOperations(Touches touches, Undoings undoings) throws IOException {
        ThreadRules threads = new ThreadRules(touches, verdict);
        LockRules locks = new LockRules(touches.timeline(), verdict);
        Excuses excuses = new Excuses(touches, verdict);
        Consumer<Operation> judgeCall = call -> {
            if (undoings.explain(call)) {
                failedInUndoings++;
            } else {
                threads.judge(call);
                excuses.add(call);
            }
            failed += call.ended().outcome() == Event.Outcome.RETURNED ? 0 : 1;
        };
        for (Path file : files) {
            Operation.Unfinished unfinished = Operation.read(file, op -> {
                judgeCall.accept(op);
                op.failedInterrupters().forEach(judgeCall);
                locks.add(op);
                if (op.ended().outcome() == Event.Outcome.RETURNED) {
                    returned.merge(op.began().kind(), 1L, Long::sum);
                }
            });
            if (unfinished.hung()) {
                unfinished.operations().forEach(threads::hung);
            }
        }
        locks.finish();
        verdict.summarise("%d threads failed; returned: %s".formatted(failed, returned));
        excuses.finish();
        if (failedInUndoings > 0) {
            verdict.summarise(String.format(
                    Locale.ROOT, "%,11d failed in a cell where a transaction was undone", failedInUndoings));
        }
    }
}
