package dev.weft.membership.protocol;

import dev.weft.membership.View;
import dev.weft.model.Address;
import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Encodings that the membership protocol's messages and states share. */
public final class Encodings {
    /** Of the messages to, from and between controllers. */
    private static final int VERSION = 2;

    private Encodings() {}

    /** Starts a frame. */
    public static Out tag(Out out, int tag) {
        return out.u8(VERSION).u8(tag);
    }

    public static int tag(In in) {
        int version = in.u8();
        if (version != VERSION) {
            throw new IllegalArgumentException("the peer speaks version " + version
                    + " of the membership protocol, not " + VERSION + ": run the same release of Weft on both");
        }
        return in.u8();
    }

    public static <T> void list(Out out, Collection<T> items, BiConsumer<T, Out> writer) {
        out.varint(items.size());
        for (T item : items) {
            writer.accept(item, out);
        }
    }

    public static void list(Out out, Collection<? extends Writable> items) {
        list(out, items, Writable::write);
    }

    public static <T> List<T> list(In in, Function<In, T> reader) {
        List<T> items = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            items.add(reader.apply(in));
        }
        return Collections.unmodifiableList(items);
    }

    public static void numbers(Out out, Collection<Long> numbers) {
        list(out, numbers, (number, to) -> to.varint(number));
    }

    public static List<Long> numbers(In in) {
        return list(in, In::varint);
    }

    public static void counts(Out out, IntCollection counts) {
        out.varint(counts.size());
        counts.forEach((int count) -> out.varint(count));
    }

    public static IntList counts(In in) {
        IntList counts = new IntArrayList();
        for (int left = in.count(); left > 0; left--) {
            counts.add(in.count());
        }
        return counts;
    }

    public static void address(Out out, Address address) {
        out.string(address.host()).varint(address.port());
    }

    public static Address address(In in) {
        return new Address(in.string(), in.count());
    }

    public static void stuck(Out out, Collection<View.Stuck> threads) {
        list(out, threads, (stuck, to) -> {
            stuck.thread().write(to);
            numbers(to, stuck.monitors());
        });
    }

    public static List<View.Stuck> stuck(In in) {
        return list(in, from -> new View.Stuck(ThreadId.read(from), numbers(from)));
    }

    public static byte[] bytes(Writable value) {
        Out out = new Out();
        value.write(out);
        return out.toBytes();
    }
}
