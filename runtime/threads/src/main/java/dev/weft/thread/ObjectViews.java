package dev.weft.thread;

import dev.weft.model.Ref;
import dev.weft.placement.ShardMap;
import dev.weft.thread.call.ScanCursor;
import dev.weft.thread.call.ScanOps;
import dev.weft.thread.message.Reply;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Objects' saved states as JSON, for a tool that is a member. The nodes write it, so the tool needs no application class. An
 * {@link IllegalArgumentException} is written for the user.
 */
public final class ObjectViews {
    /**
     * One object.
     *
     * @param json has its {@code class} and {@code key}, and then its {@code state} or an {@code error}
     * @param hasState false if it has the error
     */
    public record Line(String json, boolean hasState) {
        /** Reads one result of {@link #all}. */
        public static Line of(byte[] result) {
            return new Line(new String(result, 1, result.length - 1, StandardCharsets.UTF_8), result[0] == '+');
        }
    }

    /** A request begins with this if it has a limit. A scan's begins with the version of the value format. */
    private static final int LIMITED = 0;

    private final ThreadRuntime runtime;
    private final ProcessParts process;
    private final SortedMap<String, String> storedNames = new TreeMap<>();

    /** Asks one node for its classes. */
    public ObjectViews(ThreadRuntime runtime) {
        this.runtime = runtime;
        process = runtime.process();
        In in = new In(process.perform(ScanOps.CLASSES, Ref.of("", "" + servedShard()), Reply.EMPTY)
                .payload());
        while (in.remaining() > 0) {
            storedNames.put(in.string(), in.string());
        }
    }

    /** The first that seems to be served, or else the first. */
    private int servedShard() {
        try (var _ = process.loop().lock()) {
            ShardMap map = process.membership().view().shards();
            return IntStream.range(0, map.count())
                    .filter(shard -> map.primary(shard) != 0 && !map.isRecovering(shard))
                    .findFirst()
                    .orElse(0);
        }
    }

    /** The names of the shared classes, sorted. */
    public List<String> classes() {
        return List.copyOf(storedNames.keySet());
    }

    /** Empty if there is no such object. */
    public Optional<Line> one(String className, String key) {
        Ref ref = Ref.of(storedName(className), key);
        In page = Scan.page(
                process, ref.type(), ref.shard(process.shardCount()), request(Long.MAX_VALUE), ScanCursor.at(ref));
        var _ = ScanCursor.read(page);
        return page.remaining() == 0 ? Optional.empty() : Optional.of(Line.of(page.bytes()));
    }

    /** Gives a {@link Line} for each object of the class. */
    public Scan all(String className) {
        return all(className, Long.MAX_VALUE);
    }

    /** The same, with an error for each object whose text would be longer. */
    public Scan all(String className, long mostChars) {
        return new Scan(process, storedName(className), request(mostChars));
    }

    /** A feed of the class's lines, from that cursor or from the beginning. It has an error for each object whose text would be longer. */
    public LineFeed changes(String className, @Nullable String cursor, long mostChars) {
        return new LineFeed(runtime.changes(storedName(className), request(mostChars), cursor));
    }

    /** This process holds a line several times over, so none may take more than a share of its heap. */
    private byte[] request(long mostChars) {
        return new Out()
                .u8(LIMITED)
                .varint(Math.min(mostChars, Runtime.getRuntime().maxMemory() / 16))
                .toBytes();
    }

    /** The longest line that a request's sender takes. It is 0 if the request is a scan's. */
    public static long mostCharsOf(byte[] request) {
        In in = new In(request);
        return in.u8() == LIMITED ? in.varint() : 0;
    }

    /** The package and the enclosing classes may be left out, if that leaves one class. */
    private String storedName(String name) {
        String dotted = "." + name.replace('$', '.');
        List<String> meant = storedNames.containsKey(name)
                ? List.of(name)
                : classes().stream()
                        .filter(each -> ("." + each.replace('$', '.')).endsWith(dotted))
                        .toList();
        if (meant.size() != 1) {
            throw new IllegalArgumentException(
                    meant.isEmpty()
                            ? "the nodes have no shared class " + name + "; they have " + String.join(", ", classes())
                            : name + " can be " + String.join(" or ", meant) + "; give its full name");
        }
        return storedNames.getOrDefault(meant.getFirst(), name);
    }
}
