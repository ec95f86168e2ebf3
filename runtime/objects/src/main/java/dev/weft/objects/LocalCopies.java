package dev.weft.objects;

import dev.weft.objects.shared.Immutables;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.SavedLocals;
import dev.weft.values.Values;
import dev.weft.wire.Bytes;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Copies the variables of a frame that an attempt leaves unwound. The next attempt runs on the copies, so the originals are as they were if it
 * is lost; see {@link Frame#copyOfLocals}.
 */
final class LocalCopies {
    /** More would take longer to copy twice than a thread takes. */
    private static final int MOST_BYTES = 512;

    private final Values values;
    private final Scratch scratch = new Scratch();

    LocalCopies(Values values) {
        this.values = values;
    }

    /** For an attempt's frame that has unwound. Null unless its variables are apart from its state, and are plain data. */
    byte @Nullable [] maybeOf(Frame frame) {
        int count = 0;
        boolean canChange = false;
        for (SavedLocals locals = frame.savedLocals(); locals != null; locals = locals.next()) {
            for (int i = 0; i < SavedLocals.WIDTH; i++) {
                Object value = i == 0 ? locals.object0() : locals.object1();
                if (value != null && SavedLocals.isApplications(value)) {
                    if (value == frame.body() || frame.mayShareObjects()) {
                        return null;
                    }
                    count++;
                    canChange |= !Immutables.isAtom(value);
                }
            }
        }
        return canChange ? maybeWrite(frame.savedLocals(), count) : Bytes.NONE;
    }

    private byte @Nullable [] maybeWrite(SavedLocals first, int count) {
        @Nullable Object[] objects = new Object[count];
        int next = 0;
        for (SavedLocals locals = first; locals != null; locals = locals.next()) {
            if (SavedLocals.isApplications(locals.object0())) {
                objects[next++] = locals.object0();
            }
            if (SavedLocals.isApplications(locals.object1())) {
                objects[next++] = locals.object1();
            }
        }
        Out out = scratch.take();
        if (values.writeIfPlain(out, objects) && out.size() <= MOST_BYTES) {
            return scratch.finish(out);
        }
        scratch.giveBack(out);
        return null;
    }

    /** The variables with which that frame of an attempt goes on. */
    SavedLocals localsFor(Frame frame, Attempt.Resumed from) {
        SavedLocals locals = from.locals().movedTo(frame, from.frame());
        return from.copy().length == 0 ? locals : withCopies(locals, values.read(new In(from.copy())), 0);
    }

    private static SavedLocals withCopies(SavedLocals locals, @Nullable Object[] copies, int first) {
        int next = first;
        Object object0 = SavedLocals.isApplications(locals.object0()) ? copies[next++] : locals.object0();
        Object object1 = SavedLocals.isApplications(locals.object1()) ? copies[next++] : locals.object1();
        SavedLocals inner = locals.next();
        return new SavedLocals(
                locals.site(),
                locals.number0(),
                locals.number1(),
                object0,
                object1,
                inner == null ? null : withCopies(inner, copies, next));
    }
}
