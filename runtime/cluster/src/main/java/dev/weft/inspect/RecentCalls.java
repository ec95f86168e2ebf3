package dev.weft.inspect;

import dev.weft.membership.protocol.Encodings;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.List;

/**
 * The calls that ended on a member in one minute.
 *
 * @param slowest at most one call for each method of each object
 */
public record RecentCalls(List<Method> methods, List<Call> slowest) implements Writable {
    /** How many minutes a member keeps, besides the one that has begun. */
    public static final int MINUTES = 15;

    /** How many calls it keeps for each of them, and for each {@link CallTime.Rank}. */
    public static final int SLOWEST = 20;

    /**
     * The sum of one method's calls.
     *
     * @param longestNanos the most that one of them took, by the rank that was asked for
     * @param longestKey the key of that call's object
     * @param busiest a few of the objects in which it spent the most time
     */
    public record Method(
            MethodName name, long calls, CallTime sum, long longestNanos, String longestKey, List<Key> busiest)
            implements Writable {
        static Method read(In in) {
            return new Method(
                    MethodName.read(in),
                    in.varint(),
                    CallTime.read(in),
                    in.varint(),
                    in.string(),
                    Encodings.list(in, Key::read));
        }

        /** The sum lists no objects, since those of thousands of members would pile up in it. */
        public Method plus(Method other) {
            Method slower = other.longestNanos > longestNanos ? other : this;
            return new Method(
                    name, calls + other.calls, sum.plus(other.sum), slower.longestNanos, slower.longestKey, List.of());
        }

        @Override
        public void write(Out out) {
            name.write(out);
            sum.write(out.varint(calls));
            Encodings.list(out.varint(longestNanos).string(longestKey), busiest);
        }
    }

    /** The sum of one method's calls on one object. It may leave out the earliest. */
    public record Key(String key, long calls, CallTime sum) implements Writable {
        static Key read(In in) {
            return new Key(in.string(), in.varint(), CallTime.read(in));
        }

        public Key plus(Key other) {
            return new Key(key, calls + other.calls, sum.plus(other.sum));
        }

        @Override
        public void write(Out out) {
            sum.write(out.string(key).varint(calls));
        }
    }

    /** One call, which ended that long ago. */
    public record Call(MethodName method, String key, ThreadId thread, CallTime time, long agoMillis)
            implements Writable {
        static Call read(In in) {
            return new Call(MethodName.read(in), in.string(), ThreadId.read(in), CallTime.read(in), in.varint());
        }

        @Override
        public void write(Out out) {
            method.write(out);
            thread.write(out.string(key));
            time.write(out);
            out.varint(agoMillis);
        }
    }

    public static RecentCalls read(In in) {
        return new RecentCalls(Encodings.list(in, Method::read), Encodings.list(in, Call::read));
    }

    @Override
    public void write(Out out) {
        Encodings.list(out, methods);
        Encodings.list(out, slowest);
    }
}
