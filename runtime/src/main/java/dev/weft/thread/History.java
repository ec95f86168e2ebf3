package dev.weft.thread;

import dev.weft.store.Patch;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An object's last written state, with what it takes to undo the versions that depend on records not known to be saved.
 * Immutable.
 *
 * <p>Stored as the state, then each version's dependencies and patch, oldest first, then the length of those in four
 * bytes.
 *
 * @param recorded stands for the dependencies of all the versions
 */
record History(byte[] state, List<Version> versions, Deps recorded) {
    /**
     * One write.
     *
     * @param added what it depends on besides what the versions before it do
     * @param undo turns its state into the one before
     */
    record Version(Deps added, byte[] undo) {}

    static History of(byte[] state) {
        return new History(state, List.of(), Deps.NONE);
    }

    /** Keeps only the versions that may be void. */
    static History decode(byte[] stored, Deps.Filter unsaved) {
        int trailer = new In(stored, stored.length - 4, 4).i32();
        int length = stored.length - 4 - trailer;
        List<Version> versions = trailer == 0 ? List.of() : new ArrayList<>(2);
        Deps recorded = Deps.NONE;
        for (In in = new In(stored, length, trailer); in.remaining() > 0; ) {
            Deps added = Deps.read(in).filter(unsaved);
            if (added.isEmpty() && versions.isEmpty()) {
                in.skip(in.count());
            } else {
                versions.add(new Version(added, in.bytes()));
                recorded = recorded.union(added);
            }
        }
        return new History(Arrays.copyOf(stored, length), versions, recorded);
    }

    byte[] encode() {
        Out out = new Out(state.length + 4 + 128 * versions.size()).raw(state, 0, state.length);
        for (Version version : versions) {
            version.added.write(out);
            out.bytes(version.undo);
        }
        out.i32(out.size() - state.length);
        return out.size() == out.array().length ? out.array() : out.toBytes();
    }

    /** The history after one more write. Versions that can no longer be void are left out. */
    History then(byte[] next, Deps deps, Deps.Filter unsaved) {
        int first = 0;
        while (first < versions.size() && !versions.get(first).added.any(unsaved)) {
            first++;
        }
        if (first == versions.size() && deps.isEmpty()) {
            return of(next);
        }
        List<Version> kept = new ArrayList<>(versions.subList(first, versions.size()));
        Deps covered = kept.isEmpty() ? Deps.NONE : recorded;
        kept.add(new Version(deps.beyond(covered), Patch.between(next, state)));
        return new History(next, kept, deps);
    }

    /** The history up to the first version that depends on a lost record. */
    History without(Deps.Filter lost) {
        int firstVoid = 0;
        Deps kept = Deps.NONE;
        for (; firstVoid < versions.size() && !versions.get(firstVoid).added.any(lost); firstVoid++) {
            kept = kept.union(versions.get(firstVoid).added);
        }
        byte[] earlier = state;
        for (int i = versions.size() - 1; i >= firstVoid; i--) {
            earlier = Patch.apply(earlier, versions.get(i).undo);
        }
        return new History(earlier, List.copyOf(versions.subList(0, firstVoid)), kept);
    }
}
