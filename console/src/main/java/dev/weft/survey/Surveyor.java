package dev.weft.survey;

import dev.weft.config.ClusterConfig;
import dev.weft.inspect.Query;
import dev.weft.loop.CarrierLoop;
import dev.weft.membership.client.Admin;
import dev.weft.membership.protocol.ClusterStatus;
import dev.weft.membership.protocol.ClusterStatus.MemberInfo;
import dev.weft.net.NettyNetwork;
import dev.weft.net.Network;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Asks members questions, without being one. Any number of threads may use it. */
public final class Surveyor implements AutoCloseable {
    private static final Duration CONTROLLERS_LIMIT = Duration.ofSeconds(5);

    private final Admin admin;
    private final CarrierLoop loop = CarrierLoop.start(bug -> {}); // it is logged, and members then seem silent
    private final Network network;

    /** By incarnation. These two belong to the loop. */
    private final Map<Long, Line> lines = new HashMap<>();

    private long lastNumber;

    /** A frame of an answer, or why no more will come. */
    private record Event(
            long member,
            byte[] rows,
            boolean last,
            @Nullable String trouble) {}

    /** The whole answers, and for each other member what went wrong, by incarnation. */
    record Replies(Map<Long, byte[]> answers, Map<Long, String> troubles) {}

    /** Opens no connection yet. */
    public Surveyor(ClusterConfig config) {
        admin = Admin.connect(config);
        network = new NettyNetwork(loop, config);
    }

    /** Does early, on any thread, some of what a process's first survey would wait for. */
    public static void loadNetwork() {
        CarrierLoop.start(bug -> {}).close();
    }

    /** As {@link #loadNetwork}, and can run beside it. */
    public static void loadCryptography() {
        try {
            Mac.getInstance("HmacSHA256").init(new SecretKeySpec(new SecureRandom().generateSeed(1), "HmacSHA256"));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HmacSHA256", e);
        }
    }

    /** Throws {@link dev.weft.membership.client.AdminException} if no controller answers. */
    public Survey begin() {
        return begin(admin.status(CONTROLLERS_LIMIT));
    }

    /** The same, of those nodes only. */
    public Survey beginWith(List<String> nodes) {
        return begin(admin.statusOf(nodes, CONTROLLERS_LIMIT));
    }

    private Survey begin(ClusterStatus status) {
        Set<Long> members =
                status.members().stream().map(MemberInfo::incarnation).collect(Collectors.toSet());
        loop.execute(() -> List.copyOf(lines.values()).stream()
                .filter(line -> !members.contains(line.member) && line.awaited.isEmpty())
                .forEach(line -> line.hangUp("it has left")));
        return new Survey(this, status);
    }

    Admin admin() {
        return admin;
    }

    /** Asks them all at once, and gives up on the rest when nothing has come from any for that long. */
    Replies ask(Collection<MemberInfo> members, LongFunction<Query> queryFor, Duration quiet)
            throws InterruptedException {
        BlockingQueue<Event> events = new LinkedBlockingQueue<>();
        Map<Long, Out> open = new HashMap<>();
        members.forEach(member -> open.put(member.incarnation(), new Out()));
        loop.execute(() -> members.forEach(member -> lines.computeIfAbsent(member.incarnation(), _ -> new Line(member))
                .ask(queryFor.apply(member.incarnation()), events)));
        Replies replies = new Replies(new HashMap<>(), new HashMap<>());
        try {
            for (Event event;
                    !open.isEmpty() && (event = events.poll(quiet.toNanos(), TimeUnit.NANOSECONDS)) != null; ) {
                Out rows = Objects.requireNonNull(open.get(event.member)).raw(event.rows, 0, event.rows.length);
                if (event.trouble != null) {
                    replies.troubles.put(event.member, event.trouble);
                } else if (event.last) {
                    replies.answers.put(event.member, rows.toBytes());
                }
                if (event.last) {
                    open.remove(event.member);
                }
            }
        } finally {
            if (!open.isEmpty()) {
                loop.execute(() ->
                        lines.values().forEach(line -> line.awaited.values().remove(events)));
            }
        }
        open.keySet().forEach(member -> replies.troubles.put(member, "no answer within " + quiet.toSeconds() + " s"));
        return replies;
    }

    @Override
    public void close() {
        admin.close();
        loop.close();
    }

    /** The connection to one incarnation. */
    private final class Line implements Network.Receiver {
        final long member;
        final Map<Long, BlockingQueue<Event>> awaited = new HashMap<>();
        private final boolean isNode;
        private final Network.Connection connection;

        Line(MemberInfo info) {
            member = info.incarnation();
            isNode = info.profile().isNode();
            connection = network.connect(info.profile().address(), this);
        }

        void ask(Query query, BlockingQueue<Event> events) {
            long number = ++lastNumber;
            awaited.put(number, events);
            connection.send(
                    out -> query.write(out.i32(Query.MAGIC).u8(Query.VERSION).varint(number)));
        }

        @Override
        public void received(In frame) {
            long number = frame.varint();
            long answerer = frame.varint();
            // A client that is only joining has no threads, so nothing is missing without it.
            if (answerer != member && (answerer != 0 || isNode)) {
                hangUp(answerer == 0 ? "it is joining" : "it was evicted, and has joined again");
                return;
            }
            boolean last = frame.bool();
            BlockingQueue<Event> events = last ? awaited.remove(number) : awaited.get(number);
            if (events != null) {
                events.add(new Event(member, frame.raw(frame.remaining()), last, null));
            }
        }

        void hangUp(String reason) {
            connection.close();
            closed(reason);
        }

        @Override
        public void closed(String reason) {
            lines.remove(member, this);
            awaited.values().forEach(events -> events.add(new Event(member, new byte[0], true, reason)));
            awaited.clear();
        }
    }
}
