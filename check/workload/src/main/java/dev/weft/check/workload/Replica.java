package dev.weft.check.workload;

import dev.weft.Change;
import dev.weft.Feed;
import dev.weft.Weft;
import dev.weft.check.record.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a reader has of one class: each key's last state by a feed, and that feed's cursor. A file holds both, for another process to go on from. */
final class Replica<T> implements AutoCloseable {
    /** What a view makes of an object; see {@link Event.Fed}. */
    record State(long count, long mark, long holder) {}

    private final Session session;
    private final Class<T> type;
    private final Function<T, State> view;
    private final Map<String, State> states = new HashMap<>();
    private Feed<State> feed;

    /** It begins with what the file has, if there is one. */
    private Replica(Session session, Class<T> type, Function<T, State> view, @Nullable Path file) throws IOException {
        this.session = session;
        this.type = type;
        this.view = view;
        List<String> lines = file != null && Files.exists(file) ? Files.readAllLines(file) : List.of();
        for (String line : lines.subList(Math.min(1, lines.size()), lines.size())) {
            String[] words = line.split(" ", 4);
            states.put(
                    words[3], new State(Long.parseLong(words[0]), Long.parseLong(words[1]), Long.parseLong(words[2])));
        }
        feed = Weft.changes(type, view, lines.isEmpty() ? null : lines.getFirst());
    }

    /** Of cells, which have loans and overlapping saves; of accounts, which transactions change; or of logbooks, which are deleted. */
    static Replica<?> of(Session session, String className, @Nullable Path file) throws IOException {
        return switch (className) {
            case "Cell" -> new Replica<>(session, Cell.class, Replica::ofCell, file);
            case "GeneralCell" -> new Replica<>(session, GeneralCell.class, Replica::ofCell, file);
            case "LargeCell" -> new Replica<>(session, LargeCell.class, Replica::ofCell, file);
            case "Account" ->
                new Replica<>(session, Account.class, account -> new State(0, account.balance(), 0), file);
            case "Logbook" -> new Replica<>(session, Logbook.class, Replica::ofLogbook, file);
            default -> throw new IllegalArgumentException("no reader follows " + className);
        };
    }

    /** One that is not whole gets a last write that no cell has ever had. */
    private static State ofCell(Cell cell) {
        Cell.View seen = cell.readAll(0);
        return new State(seen.version(), seen.isWhole() ? seen.write() : -1, seen.clash());
    }

    private static State ofLogbook(Logbook logbook) {
        Logbook.Page page = logbook.read();
        return new State(page.attempts(), page.result() + page.charges(), 0);
    }

    /** Leaves out the objects of checks with other seeds. */
    void poll(Duration limit) throws InterruptedException {
        String prefix = session.keys.key("");
        for (Change<State> change : feed.poll(limit)) {
            if (change.key().startsWith(prefix)) {
                State state = change.deleted() ? new State(0, 0, 0) : change.value();
                states.compute(change.key(), (_, _) -> change.value());
                session.record(new Event.Fed(
                        type.getSimpleName(),
                        change.key().substring(prefix.length()),
                        change.version(),
                        state.count,
                        state.mark,
                        state.holder));
            }
        }
    }

    /** Goes on with a new feed from the cursor. */
    void resume() {
        feed.close();
        feed = Weft.changes(type, view, feed.cursor());
    }

    void store(Path file) throws IOException {
        List<String> lines = new ArrayList<>(List.of(feed.cursor()));
        states.forEach((key, state) -> lines.add(state.count + " " + state.mark + " " + state.holder + " " + key));
        Path draft = Files.write(file.resolveSibling(file.getFileName() + ".new"), lines);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Polls until it has what a scan gives, or the time is over, and records both. A submission may still be ending, so it scans anew each time. */
    void compareWithAScan(Duration limit) throws InterruptedException {
        long start = System.nanoTime();
        Map<String, State> truth = scan();
        while (!truth.equals(states) && System.nanoTime() - start < limit.toNanos()) {
            for (int i = 0; i < 10 && !truth.equals(states); i++) {
                poll(Duration.ofMillis(100));
            }
            truth = truth.equals(states) ? truth : scan();
        }
        Map<String, State> all = new HashMap<>(states);
        all.putAll(truth);
        for (String key : all.keySet()) {
            session.record(new Event.Compared(
                    type.getSimpleName() + "[" + key + "]",
                    String.valueOf(states.get(key)),
                    String.valueOf(truth.get(key))));
        }
    }

    private Map<String, State> scan() {
        String prefix = session.keys.key("");
        Function<T, State> itsView = view;
        return Weft.scan(
                        type,
                        object -> Weft.keyOf(object).startsWith(prefix),
                        object -> Map.entry(Weft.keyOf(object), itsView.apply(object)))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    @Override
    public void close() {
        feed.close();
    }
}
