package dev.weft.objects.barrier;

import dev.weft.RefusedError;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Immutables;
import dev.weft.thread.state.Frame;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.IdentityIndex;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a change to a <em>collected</em> copy. A callback has put a shared object's part into a value that it had borrowed, as
 * {@code dock.each(late::add)} does, so the lender has got a copy where the source shows none. The parts in some results count too;
 * see {@code GuardedResults}.
 *
 * <p>A copy that the lender's object has taken into a field is its own, and may be changed. So is one that outlasts the lender's call.
 */
public final class CollectedCopies {
    private static final WeakTable<Mark> MARKS = new WeakTable<>();

    private static boolean any;

    private static final class Mark extends WeakReference<Object> {
        /** The call that has got the copy, or null if its thread was in no object. */
        final @Nullable WeakReference<Frame> lender;

        final String reason;
        volatile boolean isTakenIn;

        Mark(Object copy, @Nullable WeakReference<Frame> lender, String reason) {
            super(copy);
            this.lender = lender;
            this.reason = reason;
        }
    }

    private CollectedCopies() {}

    /** Marks the copies, and the nodes inside the JDK's collections among them, which do not travel. The reason ends a refusal. */
    public static void mark(List<Object> copies, Predicate<Object> hasTravelled, @Nullable Frame frame, String reason) {
        IdentityIndex listed = new IdentityIndex();
        copies.forEach(listed::numberOrAdd);
        WeakReference<Frame> lender = frame == null ? null : new WeakReference<>(frame);
        any = true;
        for (Object copy : KeptCopies.reachedFrom(
                copies,
                one -> hasTravelled.test(one)
                        ? listed.find(one) >= 0
                        : one.getClass().isArray() || Classes.isJdk(one.getClass()))) {
            if (KeptCopies.needsGuarding(copy)) {
                PartType.of(copy).claiming();
                var _ = MARKS.add(copy, new Mark(copy, lender, reason));
            }
        }
    }

    /** Those that are parts of the calling thread's object, or collected copies in their turn. */
    static List<Object> withOriginalsAmong(List<Object> objects) {
        List<Object> changeable = objects.stream()
                .filter(KeptCopies::needsGuarding)
                .filter(one -> !one.getClass().getPackageName().equals("scala.math")) // its numbers only fill caches
                .toList();
        if (changeable.isEmpty()) {
            return changeable;
        }
        IdentityIndex parts = new IdentityIndex();
        partsOf(CurrentThreads.frame()).forEach(parts::numberOrAdd);
        return changeable.stream()
                .filter(one -> parts.find(one) >= 0 || maybeMark(one) != null)
                .toList();
    }

    /** Comes before a change to the target, which may be a view of a copy. */
    static void changing(Object target) {
        refuse(target, true);
    }

    /** Comes before the value is stored in the target. A lazy value that can change would take changes unguarded. */
    static void attaching(Object target, Object value) {
        if (any
                && maybeMark(target) != null
                && !Immutables.isImmutable(value)
                && !value.getClass().getPackageName().equals("scala.collection.immutable")) {
            refuse(target, false);
        }
    }

    /** Whether the store is the one with which Scala 2 or Kotlin keeps a lazy value, which the original can work out again. */
    private static boolean isInLazyValue() {
        return CallbackCode.STACK.walk(
                frames -> frames.dropWhile(frame -> frame.getClassName().startsWith("dev.weft.objects."))
                        .limit(1)
                        .anyMatch(frame -> frame.getMethodName().endsWith("$lzycompute")
                                || frame.getClassName().matches("kotlin\\.\\w+LazyImpl")));
    }

    private static void refuse(Object target, boolean mayBeLazy) {
        Object copy = any ? PartType.behind(target, one -> maybeMark(one) != null) : null;
        Mark mark = copy == null ? null : maybeMark(copy);
        if (copy == null || mark == null || (mayBeLazy && isInLazyValue()) || Parts.isInCodec()) {
            return;
        }
        for (Object part : partsOf(mark.lender == null ? null : mark.lender.get())) {
            Mark own = MARKS.get(part);
            if (own != null) {
                own.isTakenIn = true;
            }
        }
        if (!mark.isTakenIn) {
            throw new RefusedError("This code may not change " + ChangeNames.of(copy) + ": " + mark.reason);
        }
    }

    /** The object's mark, if that still counts. */
    private static @Nullable Mark maybeMark(Object object) {
        Mark mark = MARKS.get(object);
        return mark != null && !mark.isTakenIn && (mark.lender == null || isUnderWay(mark.lender.get())) ? mark : null;
    }

    private static boolean isUnderWay(@Nullable Frame call) {
        Frame own = CurrentThreads.frame();
        while (own != null && own != call) {
            own = own.outer;
        }
        return call != null && (own != null || call.running != null);
    }

    /** All that the fields of the frame's body lead to, transient or not. */
    private static List<Object> partsOf(@Nullable Frame frame) {
        Object body = frame == null ? null : frame.maybeBody();
        return body == null
                ? List.of()
                : KeptCopies.reachedFrom(
                        Fields.references(body.getClass()).stream()
                                .map(slot -> slot.get(body))
                                .toList(),
                        one -> !(one instanceof Identity));
    }
}
