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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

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

    /** Reads a file's operations. Returns those that its process gave up on, which is none if it was killed. */
    static List<Event.Began> read(Path file, Consumer<Operation> reader) throws IOException {
        record Open(Event.Began began, List<Event.OfOperation> events) {}
        Map<Long, Open> open = new LinkedHashMap<>();
        List<Event.Began> unfinished = new ArrayList<>();
        AtomicReference<String> client = new AtomicReference<>();
        RecordFile.read(file, event -> {
            switch (event) {
                case Event.Opened(String process) -> client.set(process);
                case Event.Began began -> open.put(began.op(), new Open(began, new ArrayList<>()));
                case Event.Ended ended -> {
                    Open op = Objects.requireNonNull(open.remove(ended.op()));
                    reader.accept(new Operation(Objects.requireNonNull(client.get()), op.began, op.events, ended));
                }
                case Event.OfOperation part ->
                    Objects.requireNonNull(open.get(part.op())).events.add(part);
                case Event.Closed _ -> open.values().forEach(op -> unfinished.add(op.began));
                case Event.OfCluster _ -> {}
            }
        });
        return unfinished;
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
