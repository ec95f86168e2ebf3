package dev.weft.objects;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Joins the stack traces of a chain's frames into what one process would have shown. */
final class Traces {
    /** Past this many elements, further callers are left out: each hop would copy them all again. */
    private static final int MAX_ELEMENTS = 256;

    /** An overflow comes back through up to 2,000 hops, and a few turns show what recurs. */
    private static final int MAX_OVERFLOW_ELEMENTS = 24;

    private static final List<String> RUNTIME =
            List.of("dev.weft.objects.", "dev.weft.thread.", "dev.weft.values.", "dev.weft.loop.");

    /** Unlike a throwable, it names only the few frames that are kept, which is most of the cost. */
    private static final StackWalker WALKER =
            StackWalker.getInstance(Set.of(StackWalker.Option.SHOW_REFLECT_FRAMES), 16);

    private Traces() {}

    /** Adds the calling frame to the trace of a throwable that has just come back from the operation. */
    static Throwable stitch(Throwable thrown, Operation operation) {
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Throwable cause = thrown.getCause(); cause != null && seen.add(cause); cause = cause.getCause()) {
            cause.setStackTrace(innermostFrame(cause).toArray(StackTraceElement[]::new));
        }
        for (Throwable suppressed : thrown.getSuppressed()) {
            suppressed.setStackTrace(innermostFrame(suppressed).toArray(StackTraceElement[]::new));
        }
        List<StackTraceElement> trace = innermostFrame(thrown);
        int limit = thrown instanceof StackOverflowError ? MAX_OVERFLOW_ELEMENTS : MAX_ELEMENTS;
        if (trace.size() < limit) {
            List<StackTraceElement> here =
                    WALKER.walk(frames -> frames.takeWhile(frame -> !isEntry(frame.getClassName()))
                            .filter(frame -> !isRuntime(frame.getClassName()))
                            .limit(MAX_ELEMENTS)
                            .map(StackWalker.StackFrame::toStackTraceElement)
                            .toList());
            // A method's prologue made the call, and the method is in the trace already.
            trace.addAll(
                    here.subList(operation.isMethod() && !trace.isEmpty() && !here.isEmpty() ? 1 : 0, here.size()));
        }
        if (thrown instanceof StackOverflowError && trace.size() > limit) {
            trace = trace.subList(0, limit);
        }
        thrown.setStackTrace(trace.toArray(StackTraceElement[]::new));
        return thrown;
    }

    /** The application's elements, down to where the runtime entered a shared object. */
    private static List<StackTraceElement> innermostFrame(Throwable thrown) {
        List<StackTraceElement> kept = new ArrayList<>();
        for (StackTraceElement element : thrown.getStackTrace()) {
            String type = element.getClassName();
            if (isEntry(type)) {
                break;
            }
            if (!isRuntime(type)) {
                kept.add(element);
            }
        }
        return kept;
    }

    private static boolean isEntry(String type) {
        return type.equals(Bodies.class.getName());
    }

    private static boolean isRuntime(String type) {
        for (String prefix : RUNTIME) {
            if (type.startsWith(prefix)) {
                return true;
            }
        }
        return false;
    }
}
