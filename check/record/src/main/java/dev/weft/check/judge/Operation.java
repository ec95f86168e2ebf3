package dev.weft.check.judge;

import dev.weft.check.record.Event;
import dev.weft.check.record.Ids;
import dev.weft.check.record.RecordFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** One finished operation of a client, with its events. */
record Operation(String client, Event.Began began, List<Event.OfOperation> events, Event.Ended ended) {
    long from() {
        return began.at();
    }

    long to() {
        return ended.at();
    }

    boolean failed() {
        return ended.outcome() == Event.Outcome.FAILED;
    }

    <E extends Event.OfOperation> Optional<E> find(Class<E> type) {
        return events.stream().filter(type::isInstance).map(type::cast).findFirst();
    }

    /** A plan, a sweep, a submission or a transaction reads objects whose last write may follow another thread's unsaved release, on any node. */
    boolean dependsOnEveryNode() {
        return began.kind() == Event.Kind.PLAN
                || began.kind() == Event.Kind.SWEEP
                || began.kind() == Event.Kind.SUBMIT
                || began.kind() == Event.Kind.TRANSFER
                || began.kind() == Event.Kind.BOOKING;
    }

    long[] objects() {
        return find(Event.Calls.class).map(Event.Calls::objects).orElseGet(() -> new long[0]);
    }

    /** The nodes of the first of its {@link #objects}, as far as the thread reported them. */
    List<String> trail() {
        return find(Event.Trail.class).map(Event.Trail::nodes).orElse(List.of());
    }

    /** Each call of its interrupter that failed, as an operation of its own. */
    List<Operation> failedInterrupters() {
        List<Operation> calls = new ArrayList<>();
        for (Event.OfOperation event : events) {
            if (event instanceof Event.InterrupterFailed(long op, long from, long at, String error)) {
                calls.add(new Operation(
                        client,
                        new Event.Began(op, began.kind(), from, ""),
                        List.of(new Event.Calls(op, objects())),
                        new Event.Ended(op, at, Event.Outcome.FAILED, "in its interrupter: " + error)));
            }
        }
        return calls;
    }

    /**
     * The operations of a file that never ended, as if they had failed at the last time in it.
     *
     * @param hung whether their process gave up on them. Otherwise it was killed
     */
    record Unfinished(List<Operation> operations, boolean hung) {}

    /** Gives the reader each operation of a file that ended. */
    static Unfinished read(Path file, Consumer<Operation> reader) throws IOException {
        record Open(Event.Began began, List<Event.OfOperation> events) {}
        Map<Long, Open> open = new LinkedHashMap<>();
        AtomicReference<String> client = new AtomicReference<>();
        AtomicLong last = new AtomicLong();
        AtomicBoolean closed = new AtomicBoolean();
        Function<Event.Ended, Operation> end = ended -> {
            Open op = Objects.requireNonNull(open.remove(ended.op()));
            return new Operation(Objects.requireNonNull(client.get()), op.began, op.events, ended);
        };
        RecordFile.read(file, event -> {
            switch (event) {
                case Event.Opened(String process) -> client.set(process);
                case Event.Began began -> {
                    last.accumulateAndGet(began.at(), Math::max);
                    open.put(began.op(), new Open(began, new ArrayList<>()));
                }
                case Event.Ended ended -> {
                    last.accumulateAndGet(ended.at(), Math::max);
                    reader.accept(end.apply(ended));
                }
                case Event.OfOperation part ->
                    Objects.requireNonNull(open.get(part.op())).events.add(part);
                case Event.Closed _ -> closed.set(true);
                case Event.OfCluster _, Event.OfReader _ -> {}
            }
        });
        List<Operation> left = List.copyOf(open.keySet()).stream()
                .map(op -> end.apply(new Event.Ended(op, last.get(), Event.Outcome.FAILED, "to end")))
                .toList();
        return new Unfinished(left, closed.get());
    }

    @Override
    public String toString() {
        return "%s %s of %s from %d to %d %s %s"
                .formatted(
                        began.kind(),
                        Ids.show(began.op()),
                        client,
                        from() / 1_000,
                        to() / 1_000,
                        ended.outcome(),
                        ended.error())
                .strip();
    }
}
