package dev.weft.values.graph;

import dev.weft.RefusedError;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.jdk.JdkTypes;
import dev.weft.values.object.ObjectCodec;
import dev.weft.values.registry.CodecRegistry;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * PROTOTYPE. Values whose changes go back to the caller. Both sides know the objects of the request by their numbers, and note each
 * one's head and parts. What has changed is found by comparing, so nothing has to report it.
 */
public final class Loan {
    @SuppressWarnings("ArrayRecordComponent")
    private record Note(
            TypeCodec codec, byte[] head, @Nullable Object[] parts) {}

    private final GraphCodec graphs;
    private final CodecRegistry codecs;
    private final PartWriter heads;
    private final List<Object> objects;
    private final IdentityHashMap<Object, Note> notes = new IdentityHashMap<>();
    public final @Nullable Object[] values;
    public java.util.function.Supplier<java.util.Set<Object>> seenMeanwhile = java.util.Collections::emptySet;

    Loan(GraphCodec graphs, CodecRegistry codecs, @Nullable Object[] values, long lent, List<Object> objects) {
        this.graphs = graphs;
        this.codecs = codecs;
        this.values = values;
        this.objects = objects;
        heads = new PartWriter(graphs.newWriter(new GraphNumbering(), null));
        IdentityHashMap<Object, Object> sent = new IdentityHashMap<>();
        objects.forEach(object -> sent.put(object, object));
        ArrayDeque<Object> due = new ArrayDeque<>();
        for (int i = 0; i < values.length; i++) {
            if ((lent >> i & 1) != 0 && sent.remove(values[i]) != null) {
                due.add(values[i]);
            }
        }
        for (Object next; (next = due.poll()) != null; ) {
            Note note = note(next);
            notes.put(next, note);
            for (Object part : note.parts) {
                if (sent.remove(part) != null) {
                    due.add(part);
                }
            }
        }
    }

    private Note note(Object object) {
        TypeCodec codec = codecs.of(object.getClass()).forValue(object);
        heads.out().truncate(0);
        @Nullable Object[] parts = heads.writeHead(object, codec).clone();
        return new Note(codec, heads.out().toBytes(), parts);
    }

    private boolean hasChanged(Object object) {
        Note then = notes.get(object);
        if (then == null || then.codec.is(TypeCodec.IMMUTABLE)) {
            return false;
        }
        Note now = note(object);
        if (!Arrays.equals(then.head, now.head) || then.parts.length != now.parts.length) {
            return true;
        }
        for (int i = 0; i < now.parts.length; i++) {
            if (!isSame(then.parts[i], now.parts[i]) && !isLazyInit(then.codec, i)) {
                return true;
            }
        }
        return false;
    }

    private boolean isSame(@Nullable Object then, @Nullable Object now) {
        return then == now
                || (then instanceof StackTraceElement[] a
                        && now instanceof StackTraceElement[] b
                        && Arrays.equals(a, b));
    }

    private static boolean isLazyInit(TypeCodec codec, int part) {
        return codec instanceof ObjectCodec object
                && part < object.references().length
                && Arrays.stream(object.references()[part].field().getAnnotations())
                        .anyMatch(mark -> mark.annotationType().getSimpleName().equals("LazyInit"));
    }

    /** The borrower writes the outcome and the objects that it has changed. All other lent ones go by their numbers. */
    public void giveBack(Out out, @Nullable Object outcome, String what) {
        GraphNumbering numbering = new GraphNumbering();
        List<@Nullable Object> roots = new ArrayList<>();
        roots.add(outcome);
        BitSet changed = new BitSet();
        for (int i = 0; i < objects.size(); i++) {
            Object object = objects.get(i);
            if (hasChanged(object)) {
                if (!notes.get(object).codec.is(TypeCodec.REFILLABLE) || JdkTypes.isConcurrent(object.getClass())) {
                    throw new RefusedError("A callback changed a copy of a "
                            + object.getClass().getTypeName()
                            + ", and such a change cannot be carried back. Return the new value instead.");
                }
                changed.set(i);
                roots.add(object);
            }
        }
        List<Integer> same = new ArrayList<>();
        for (int i = 0; i < objects.size(); i++) {
            if (!changed.get(i) && notes.containsKey(objects.get(i)) && numbering.numberOfObject(objects.get(i)) < 0) {
                same.add(i);
            }
        }
        Out graph = new Out();
        graphs.newWriter(numbering, null).writeCall(graph, roots.toArray(), what, GraphWriter.Hashes.ALL);
        out.varint(numbering.size()).varint(same.size());
        same.forEach(out::varint);
        out.varint(changed.cardinality());
        changed.stream().forEach(i -> out.varint(i).varint(numbering.numberOfObject(objects.get(i))));
        out.raw(graph.array(), 0, graph.size());
    }

    /** The lender fills the changed objects again, unless one has changed here too. Returns the outcome. */
    public @Nullable Object takeBack(In in, Consumer<Object> beforeChange) {
        Reuse reuse = new Reuse(in.count());
        List<Object> same = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            same.add(objects.get(in.count()));
        }
        int left = in.count();
        java.util.Set<Object> seen = left == 0 ? java.util.Collections.emptySet() : seenMeanwhile.get();
        for (; left > 0; left--) {
            Object original = objects.get(in.count());
            if (hasChanged(original) || seen.contains(original)) {
                throw new IllegalStateException("A callback has run, and its writes stay, but it changed a "
                        + original.getClass().getTypeName()
                        + " that other code may have used meanwhile. Make that change in a method of its owner.");
            }
            beforeChange.accept(original);
            reuse.put(in.count(), original, true);
        }
        return graphs.newReader().readAfter(same, reuse, in)[0];
    }
}
