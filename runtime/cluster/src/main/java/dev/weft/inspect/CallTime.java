package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.Arrays;
import java.util.Locale;

/**
 * The time of a call, or of several, in nanoseconds. The four parts do not overlap, and add up to the total.
 *
 * @param own what is left: the method's code, its sleeps and I/O, and loading and saving its object
 * @param onward in calls of other shared objects, and joining logical threads
 * @param lock queueing for shared objects' monitors
 * @param waiting in {@code wait} on a shared object
 */
public record CallTime(long own, long onward, long lock, long waiting) implements Writable {
    /** What calls are ranked by. */
    public enum Rank {
        OWN,
        LOCK,
        WAIT,
        TOTAL;

        public static Rank parse(String text) {
            return Arrays.stream(values())
                    .filter(rank -> rank.toString().equals(text))
                    .findAny()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "calls are ranked by one of " + Arrays.toString(values()) + ", not \"" + text + "\""));
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static CallTime read(In in) {
        return new CallTime(in.varint(), in.varint(), in.varint(), in.varint());
    }

    public long total() {
        return own + onward + lock + waiting;
    }

    public long get(Rank rank) {
        return switch (rank) {
            case OWN -> own;
            case LOCK -> lock;
            case WAIT -> waiting;
            case TOTAL -> total();
        };
    }

    public CallTime plus(CallTime other) {
        return new CallTime(own + other.own, onward + other.onward, lock + other.lock, waiting + other.waiting);
    }

    @Override
    public void write(Out out) {
        out.varint(own).varint(onward).varint(lock).varint(waiting);
    }
}
