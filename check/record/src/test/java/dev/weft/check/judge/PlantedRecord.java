package dev.weft.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.check.record.Event;
import dev.weft.check.record.Event.Kind;
import dev.weft.check.record.Event.Outcome;
import dev.weft.check.record.Fault;
import dev.weft.check.record.Ids;
import dev.weft.check.record.RecordFile;
import dev.weft.check.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.io.TempDir;

/** A small record of one client, on a cluster with one shard. Times are milliseconds. */
abstract class PlantedRecord {
    static final long EPOCH = 1_800_000_000_000L;

    @TempDir
    Path folder;

    final List<Event> events = new ArrayList<>();
    private final List<String> faults = new ArrayList<>();
    private int operations;

    /** The shard was seen to have this owner, 250 ms after the look before. Unless a test says so, it is node-2. */
    void owner(long time, String node) {
        events.add(new Event.Owners(at(time - 250), at(time), List.of(node)));
    }

    static Event calls(long op, long... objects) {
        return new Event.Calls(op, objects);
    }

    static long at(long millis) {
        return (EPOCH + millis) * 1_000;
    }

    void fault(long from, long to, String what) {
        faults.add((EPOCH + from) + " " + (EPOCH + to) + " " + what);
    }

    void op(Kind kind, long from, long to, LongFunction<List<Event>> parts) {
        op(kind, from, to, Outcome.RETURNED, parts);
    }

    void op(Kind kind, long from, long to, Outcome outcome, LongFunction<List<Event>> parts) {
        op(kind, from, to, outcome, "", parts);
    }

    void op(Kind kind, long from, long to, Outcome outcome, String error, LongFunction<List<Event>> parts) {
        long op = Ids.operation(1, ++operations);
        events.add(new Event.Began(op, kind, at(from), ""));
        events.addAll(parts.apply(op));
        events.add(new Event.Ended(op, at(to), outcome, error));
    }

    Verdict judge() throws IOException {
        op(Kind.PROBE, 0, 1, _ -> List.of());
        op(Kind.SWEEP, 90_000, 90_001, _ -> List.of());
        if (events.stream().noneMatch(Event.Owners.class::isInstance)) {
            owner(0, "node-2");
        }
        try (Recorder recorder = new Recorder(folder.resolve("a" + RecordFile.SUFFIX), "client-1", _ -> {})) {
            events.forEach(recorder::add);
        }
        Files.write(folder.resolve(Fault.FILE), faults);
        return Judge.judge(folder, Duration.ZERO);
    }

    void assertBroken(Rule... rules) throws IOException {
        Verdict verdict = judge();
        assertThat(verdict.broken()).as(verdict.toString()).containsExactlyInAnyOrder(rules);
    }
}
