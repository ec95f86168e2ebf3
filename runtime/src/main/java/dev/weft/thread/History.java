package dev.weft.thread;

import dev.weft.store.Patch;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An object's last written state, with what it takes to undo the versions that depend on records not known to be saved.
 * Immutable, but that a large state's bytes may be overwritten by the write that replaces it. So nobody else keeps them.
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

    /** What follows a stored state that has no versions. */
    static final byte[] NO_VERSIONS = new byte[Integer.BYTES];

    static History of(byte[] state) {
        return new History(state, List.of(), Deps.NONE);
    }

    /** Keeps only the versions that may be void. */
    static History decode(byte[] stored, Deps.Filter unsaved) {
        int trailer = new In(stored, stored.length - 4, 4).i32();
        int length = stored.length - 4 - trailer;
        List<Version> versions = List.of();
        Deps recorded = Deps.NONE;
        for (In in = new In(stored, length, trailer); in.remaining() > 0; ) {
            Deps added = Deps.readStored(in).filter(unsaved);
            if (added.isEmpty() && versions.isEmpty()) {
                in.skip(in.count());
            } else {
                versions = versions.isEmpty() ? new ArrayList<>(2) : versions;
                versions.add(new Version(added, in.bytes()));
                recorded = recorded.union(added);
            }
        }
        return new History(Arrays.copyOf(stored, length), versions, recorded);
    }

    byte[] encode() {
        Out trailer = new Out(4 + 96 * versions.size());
        for (int i = 0; i < versions.size(); i++) {
            versions.get(i).added.writeStored(trailer);
            trailer.bytes(versions.get(i).undo);
        }
        trailer.i32(trailer.size());
        byte[] stored = Arrays.copyOf(state, state.length + trailer.size());
        System.arraycopy(trailer.array(), 0, stored, state.length, trailer.size());
        return stored;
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
        byte[] undo = Patch.between(next, state);
        if (first == versions.size()) {
            return new History(next, List.of(new Version(deps, undo)), deps);
        }
        List<Version> kept = new ArrayList<>(versions.subList(first, versions.size()));
        kept.add(new Version(deps.beyond(recorded), undo));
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
