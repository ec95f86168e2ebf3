package dev.weft.membership.protocol;

import dev.weft.membership.View;
import dev.weft.membership.protocol.ViewDelta.StuckOn;
import dev.weft.placement.LayoutColumns;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * A {@link ViewDelta} as members get it. Each is packed once and sent to all, so its size counts thousands of times. A list of stuck
 * threads has only what the member's view lacks, and a large delta is compressed.
 */
public final class PackedDeltas {
    /** A smaller delta shares its packet with little else. */
    private static final int WORTH_COMPRESSING = 1_024;

    private PackedDeltas() {}

    /** Takes the view that the delta starts from. */
    public static byte[] pack(ClusterView before, ViewDelta delta) {
        Out body = new Out();
        delta.with(List.of(), Bytes.NONE).write(body);
        Encodings.list(body, delta.stuck(), (on, out) -> writeStuck(before.stuckOn(on.member()), on, out));
        LayoutColumns.write(delta.shards(), body);
        boolean isLarge = body.size() >= WORTH_COMPRESSING;
        byte[] bytes = body.toBytes();
        return new Out()
                .varint(delta.from())
                .bool(isLarge)
                .bytes(isLarge ? readAll(new DeflaterInputStream(new ByteArrayInputStream(bytes))) : bytes)
                .toBytes();
    }

    /** The delta from {@link ClusterView#EMPTY}. */
    public static byte[] pack(ClusterView whole) {
        return pack(ClusterView.EMPTY, ViewDelta.read(new In(Encodings.bytes(whole))));
    }

    /** Gives the same view if the delta starts from another. */
    public static ClusterView apply(ClusterView before, byte[] packed) {
        In in = new In(packed);
        if (in.varint() != before.epoch()) {
            return before;
        }
        boolean isLarge = in.bool();
        byte[] bytes = in.bytes();
        In body = new In(isLarge ? readAll(new InflaterInputStream(new ByteArrayInputStream(bytes))) : bytes);
        ViewDelta rest = ViewDelta.read(body);
        List<StuckOn> stuck = Encodings.list(body, from -> readStuck(before, from));
        return before.apply(rest.with(stuck, LayoutColumns.read(body)));
    }

    /** Each thread is its place in the known list, counted on from the last such, or else 0. Those follow in full. */
    private static void writeStuck(List<View.Stuck> known, StuckOn on, Out out) {
        Object2IntMap<View.Stuck> places = new Object2IntOpenHashMap<>();
        for (int place = 0; place < known.size(); place++) {
            places.put(known.get(place), place);
        }
        List<View.Stuck> fresh = new ArrayList<>();
        out.varint(on.member()).varint(on.threads().size());
        int last = -1;
        for (View.Stuck thread : on.threads()) {
            int place = places.getOrDefault(thread, -1);
            if (place > last) {
                out.varint(place - last);
                last = place;
            } else {
                out.varint(0);
                fresh.add(thread);
            }
        }
        Encodings.stuck(out, fresh);
    }

    private static StuckOn readStuck(ClusterView before, In in) {
        long member = in.varint();
        List<View.Stuck> known = before.stuckOn(member);
        long[] steps = in.varints(in.count());
        var fresh = Encodings.stuck(in).iterator();
        List<View.Stuck> threads = new ArrayList<>(steps.length);
        int last = -1;
        for (long step : steps) {
            last += (int) step;
            threads.add(step == 0 ? fresh.next() : known.get(last));
        }
        return new StuckOn(member, List.copyOf(threads));
    }

    private static byte[] readAll(InputStream bytes) {
        try (bytes) {
            return bytes.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
