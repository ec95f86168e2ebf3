package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.List;

/**
 * What a member that is being drained says of its threads.
 *
 * @param isBusy whether a thread would fail if it left now
 */
public record DrainReport(boolean isBusy, List<Staying> staying) {
    /**
     * Threads that cannot move, for one reason.
     *
     * @param why a clause about each
     * @param examples the first few, each with its object if it is in one. In the answer to a failing, the IDs of all that it fails
     */
    public record Staying(String why, int threads, List<String> examples) {}

    /** The bytes of a plain no are a report too. */
    public static DrainReport read(byte[] bytes) {
        In in = new In(bytes);
        boolean isBusy = in.bool();
        List<Staying> staying = new ArrayList<>();
        while (in.remaining() > 0) {
            staying.add(new Staying(in.string(), in.count(), List.of(in.string().split("\0", -1))));
        }
        return new DrainReport(isBusy, staying);
    }

    public byte[] toBytes() {
        Out out = new Out().bool(isBusy);
        staying.forEach(some -> out.string(some.why).varint(some.threads).string(String.join("\0", some.examples)));
        return out.toBytes();
    }
}
