package dev.weft.thread.state;

import org.jspecify.annotations.Nullable;

/**
 * What one method needs to go on after it has been {@linkplain FrameStack unwound}: its live local variables and its operands. A method
 * that has more than fit takes several of these. Only woven code knows which value is where.
 *
 * @param site which of the method's calls it was in
 * @param next the rest of this method's values, and then those of the method that it had called
 */
public record SavedLocals(
        int site,
        long number0,
        long number1,
        @Nullable Object object0,
        @Nullable Object object1,
        @Nullable SavedLocals next) {
    /** How many numbers one holds, and how many objects. */
    public static final int WIDTH = 2;

    /** Marks a value that the weaver keeps in a local of its own, and that gives the application nothing. */
    public interface WeaversOwn {}

    /** The same values, for methods that go on in another frame. Woven code keeps its frame in a variable. */
    public SavedLocals movedTo(Frame to, Frame from) {
        return new SavedLocals(
                site,
                number0,
                number1,
                object0 == from ? to : object0,
                object1 == from ? to : object1,
                next == null ? null : next.movedTo(to, from));
    }

    /** Whether it or a later one has an object that the application can use. */
    public boolean hasObjects() {
        return isApplications(object0) || isApplications(object1) || (next != null && next.hasObjects());
    }

    /** Whether it has the same sites and numbers as the other, and neither has any object. */
    public boolean hasOnlyTheNumbersOf(SavedLocals other) {
        return site == other.site
                && number0 == other.number0
                && number1 == other.number1
                && object0 == null
                && object1 == null
                && other.object0 == null
                && other.object1 == null
                && ((next == null || other.next == null) ? next == other.next : next.hasOnlyTheNumbersOf(other.next));
    }

    /** Whether the value is one that the application can use. */
    public static boolean isApplications(@Nullable Object value) {
        return !(value == null || value instanceof Frame || value instanceof WeaversOwn);
    }
}
