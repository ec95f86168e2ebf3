package dev.weft.thread.change;

import dev.weft.store.delta.Patch;
import dev.weft.thread.message.Deps;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An object's last written state, with what it takes to undo the versions that depend on records not known to be saved.
 * Immutable, but that a large state's bytes may be overwritten by the write that replaces it. So nobody else keeps
 * them.
 *
 * <p>Stored as the state, then each version's dependencies and patch, oldest first, then the length of those in four
 * bytes.
 *
 * @param recorded stands for the dependencies of all the versions
 * @param storedBytes the length of the stored value, which begins with this state and ends with these versions, perhaps
 *     with older ones in between. It is 0 once versions have been undone, since the stored value still has them.
 */
public record History(byte[] state, List<Version> versions, Deps recorded, int storedBytes) {
    /**
     * One write.
     *
     * @param added what it depends on besides what the versions before it do
     * @param stored its stored form, which is made once
     */
    public record Version(Deps added, byte[] stored) {
        /** @param undo turns its state into the one before */
        static Version of(Deps added, byte[] undo) {
            Out out = SCRATCH.take();
            added.writeStored(out);
            return new Version(added, SCRATCH.finish(out.bytes(undo)));
        }

        byte[] undo() {
            In in = new In(stored);
            Deps.readStored(in);
            return in.bytes();
        }
    }

    /** What follows a stored state that has no versions. */
    public static byte[] noVersions() {
        return new byte[Integer.BYTES];
    }

    private static final Scratch SCRATCH = new Scratch();

    public static History of(byte[] state) {
        return new History(state, List.of(), Deps.NONE, state.length + Integer.BYTES);
    }

    /** Keeps only the versions that may be void. */
    public static History decode(byte[] stored, Deps.Filter unsaved) {
        int trailer = Bytes.i32(stored, stored.length - Integer.BYTES);
        int length = stored.length - Integer.BYTES - trailer;
        List<Version> versions = List.of();
        Deps recorded = Deps.NONE;
        for (In in = new In(stored, length, trailer); in.remaining() > 0; ) {
            int start = in.position();
            Deps added = Deps.readStored(in).filter(unsaved);
            in.skip(in.count());
            if (!added.isEmpty() || !versions.isEmpty()) {
                versions = versions.isEmpty() ? new ArrayList<>(2) : versions;
                versions.add(new Version(added, Arrays.copyOfRange(stored, start, in.position())));
                recorded = recorded.union(added);
            }
        }
        return new History(Arrays.copyOf(stored, length), versions, recorded, stored.length);
    }

    public byte[] encode() {
        int trailer = bytesOf(versions);
        byte[] stored = Arrays.copyOf(state, state.length + trailer + Integer.BYTES);
        int at = state.length;
        for (Version version : versions) {
            System.arraycopy(version.stored, 0, stored, at, version.stored.length);
            at += version.stored.length;
        }
        Bytes.setI32(stored, at, trailer);
        return stored;
    }

    /**
     * What turns the stored value into this history's, which {@link #then} has made of the one that is stored. Null if
     * that takes a search, which is then left to the store.
     */
    public byte @Nullable [] patchFrom(History stored) {
        if (stored.storedBytes == 0 || !Patch.lineUp(stored.state, state)) {
            return null;
        }
        int trailer = storedBytes - state.length - Integer.BYTES;
        Patch patch = new Patch(storedBytes);
        patch.changeInPlace(stored.state, state);
        if (!versions.isEmpty()) {
            byte[] newest = versions.getLast().stored;
            int kept = trailer - newest.length;
            patch.keep(stored.storedBytes - Integer.BYTES - kept, kept);
            patch.add(newest, 0, newest.length);
        }
        patch.addI32(trailer);
        return patch.finish();
    }

    /** The history after one more write. Versions that can no longer be void are left out. */
    public History then(byte[] next, Deps deps, Deps.Filter unsaved) {
        int first = 0;
        while (first < versions.size() && !versions.get(first).added.any(unsaved)) {
            first++;
        }
        int kept = versions.size() - first;
        if (kept == 0 && deps.isEmpty()) {
            return of(next);
        }
        Version newest = Version.of(kept == 0 ? deps : deps.beyond(recorded), Patch.between(next, state));
        List<Version> all = kept == 0 ? List.of(newest) : new ArrayList<>(kept + 1);
        if (kept > 0) {
            all.addAll(versions.subList(first, versions.size()));
            all.add(newest);
        }
        return new History(next, all, deps, next.length + bytesOf(all) + Integer.BYTES);
    }

    /** The history up to the first version that depends on a lost record. */
    public History without(Deps.Filter lost) {
        int firstVoid = 0;
        Deps kept = Deps.NONE;
        for (; firstVoid < versions.size() && !versions.get(firstVoid).added.any(lost); firstVoid++) {
            kept = kept.union(versions.get(firstVoid).added);
        }
        byte[] earlier = state;
        for (int i = versions.size() - 1; i >= firstVoid; i--) {
            earlier = Patch.apply(earlier, versions.get(i).undo());
        }
        return new History(earlier, List.copyOf(versions.subList(0, firstVoid)), kept, 0);
    }

    private static int bytesOf(List<Version> versions) {
        int bytes = 0;
        for (int i = 0; i < versions.size(); i++) {
            bytes += versions.get(i).stored.length;
        }
        return bytes;
    }
}
