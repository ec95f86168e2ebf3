package dev.weft.objects.hooks;

import dev.weft.loop.Attention;
import dev.weft.thread.ThreadPolls;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
import java.util.stream.Stream;

/** Stops a dead thread in a recursion that the weaver cannot see, since it goes through several classes. */
public final class RecursionHooks {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** More frames of one name than overloads or wrappers make. */
    private static final int RECURSION_DEPTH = 6;

    private RecursionHooks() {}

    /** Begins a method that may be a fork in such a recursion. */
    public static void pollIfRecursing() {
        if (Attention.hasFaultLately()) {
            attendIfRecursing();
        }
    }

    private static void attendIfRecursing() {
        if (Attention.isExcusedFromFaults()) {
            return;
        }
        if (!ThreadPolls.isDead()) {
            Attention.excuseIf(ThreadPolls::isWell);
        } else if (STACK.walk(RecursionHooks::isCallerRecursing)) {
            ThreadHooks.woke();
        }
    }

    /** Most such methods are in no recursion. A throw from the start of one could cut a library's clean-up short. */
    private static boolean isCallerRecursing(Stream<StackFrame> stack) {
        Iterator<StackFrame> frames = stack.dropWhile(frame -> frame.getDeclaringClass() == RecursionHooks.class)
                .iterator();
        StackFrame caller = frames.next();
        int depth = 1;
        while (depth < RECURSION_DEPTH && frames.hasNext()) {
            StackFrame frame = frames.next();
            if (frame.getDeclaringClass() == caller.getDeclaringClass()
                    && frame.getMethodName().equals(caller.getMethodName())) {
                depth++;
            }
        }
        return depth == RECURSION_DEPTH;
    }
}
