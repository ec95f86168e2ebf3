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
 * Immutable.
 *
 * <p>Stored as the state, then each version's dependencies and patch, oldest first, then the length of those in four
 * bytes.
 *
 * @param versionBytes the length of the versions' stored forms. A hot object has too many to add up at each write.
 * @param recorded stands for the dependencies of all the versions
 * @param storedBytes the length of the stored value, which begins with this state and ends with these versions, perhaps
 *     with older ones in between. It is 0 once versions have been undone, since the stored value still has them.
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record History(byte[] state, Version[] versions, int versionBytes, Deps recorded, int storedBytes) {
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

    private static final Scratch SCRATCH = new Scratch();
    private static final Version[] NO_VERSIONS = {};

    public static History of(byte[] state) {
        return new History(state, NO_VERSIONS, 0, Deps.NONE, state.length + Integer.BYTES);
    }

    /** Keeps only the versions that may be void. */
    public static History decode(byte[] stored, Deps.Filter unsaved) {
        return decode(new In(stored), unsaved);
    }

    /** The history shares no bytes with the stored value. */
    public static History decode(In value, Deps.Filter unsaved) {
        byte[] stored = value.array();
        int storedBytes = value.remaining();
        int trailer = Bytes.i32(stored, value.position() + storedBytes - Integer.BYTES);
        byte[] state = value.raw(storedBytes - Integer.BYTES - trailer);
        List<Version> versions = new ArrayList<>();
        Deps recorded = Deps.NONE;
        for (In in = new In(stored, value.position(), trailer); in.remaining() > 0; ) {
            int start = in.position();
            Deps added = Deps.readStored(in).filter(unsaved);
            in.skip(in.count());
            if (!added.isEmpty() || !versions.isEmpty()) {
                versions.add(new Version(added, Arrays.copyOfRange(stored, start, in.position())));
                recorded = recorded.union(added);
            }
        }
        Version[] open = versions.toArray(NO_VERSIONS);
        return new History(state, open, bytesOf(open, open.length), recorded, storedBytes);
    }

    public static boolean hasVersions(byte[] stored) {
        return Bytes.i32(stored, stored.length - Integer.BYTES) != 0;
    }

    public boolean hasVersions() {
        return versions.length > 0;
    }

    /** For when the stored value has been replaced by an equivalent one, which no patch of this would fit. */
    public History withoutStoredForm() {
        return new History(state, versions, versionBytes, recorded, 0);
    }

    public byte[] encode() {
        byte[] stored = Arrays.copyOf(state, state.length + versionBytes + Integer.BYTES);
        int at = state.length;
        for (Version version : versions) {
            System.arraycopy(version.stored, 0, stored, at, version.stored.length);
            at += version.stored.length;
        }
        Bytes.setI32(stored, at, versionBytes);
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
        Patch patch = new Patch(storedBytes);
        patch.changeInPlace(stored.state, state);
        if (hasVersions()) {
            byte[] newest = versions[versions.length - 1].stored;
            int kept = versionBytes - newest.length;
            patch.keep(stored.storedBytes - Integer.BYTES - kept, kept);
            patch.add(newest, 0, newest.length);
        }
        patch.addI32(versionBytes);
        return patch.finish();
    }

    /** The history after one more write. Versions that can no longer be void are left out. */
    public History then(byte[] next, Deps deps, Deps.Filter unsaved) {
        int first = 0;
        while (first < versions.length && !versions[first].added.any(unsaved)) {
            first++;
        }
        int kept = versions.length - first;
        if (kept == 0 && deps.isEmpty()) {
            return of(next);
        }
        Version newest = Version.of(kept == 0 ? deps : deps.beyond(recorded), Patch.between(next, state));
        Version[] all = Arrays.copyOfRange(versions, first, versions.length + 1);
        all[kept] = newest;
        int bytes = versionBytes - bytesOf(versions, first) + newest.stored.length;
        return new History(next, all, bytes, deps, next.length + bytes + Integer.BYTES);
    }

    /** The history up to the first version that depends on a lost record. */
    public History without(Deps.Filter lost) {
        int firstVoid = 0;
        Deps kept = Deps.NONE;
        for (; firstVoid < versions.length && !versions[firstVoid].added.any(lost); firstVoid++) {
            kept = kept.union(versions[firstVoid].added);
        }
        byte[] earlier = state;
        for (int i = versions.length - 1; i >= firstVoid; i--) {
            earlier = Patch.apply(earlier, versions[i].undo());
        }
        return new History(earlier, Arrays.copyOf(versions, firstVoid), bytesOf(versions, firstVoid), kept, 0);
    }

    private static int bytesOf(Version[] versions, int count) {
        int bytes = 0;
        for (int i = 0; i < count; i++) {
            bytes += versions[i].stored.length;
        }
        return bytes;
    }
}
