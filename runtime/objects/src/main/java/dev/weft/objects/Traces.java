package dev.weft.objects;

import dev.weft.jdk.JdkField;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.state.FramePath;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Joins the stack traces of a chain's frames into what one process would have shown.
 *
 * <p>The JVM records a stack quickly, in a throwable's {@code backtrace}, and is slow only to name its frames. Cancels
 * come back along the same few stacks again and again, so each is named once. Where a {@link FramePath} says which stack it is, it is also recorded only once.
 */
final class Traces {
    /** The classes through which the runtime enters a shared object's code. */
    private static final Set<String> ENTRIES = Set.of(
            Invoker.class.getName(),
            Bodies.class.getName(),
            StateEncoder.class.getName(),
            StateRestorer.class.getName());

    /** Past this many elements, further callers are left out: each hop would copy them all again. */
    private static final int MAX_ELEMENTS = 256;

    /** An overflow comes back through up to 2,000 hops, and a few turns show what recurs. */
    private static final int MAX_OVERFLOW_ELEMENTS = 24;

    /** With the next limit, it keeps the named stacks under 20 MB. */
    private static final int MAX_STACKS = 1_024;

    private static final int MAX_STACK_DEPTH = 256;

    private static final List<String> RUNTIME =
            List.of("dev.weft.objects.", "dev.weft.thread.", "dev.weft.values.", "dev.weft.loop.", "dev.weft.context.");

    private static final VarHandle BACKTRACE = JdkField.THROWABLE_BACKTRACE.handle();
    private static final VarHandle DEPTH = JdkField.THROWABLE_DEPTH.handle();
    private static final VarHandle ELEMENTS = JdkField.THROWABLE_STACK_TRACE.handle();

    /** What {@link #ELEMENTS} holds until somebody asks for a trace, or sets one. */
    private static final Object UNNAMED = ELEMENTS.get(new Throwable());

    /** A backtrace is nested arrays of numbers and classes. Their layout does not matter here, since equal ones name the same frames. */
    @SuppressWarnings("ArrayRecordComponent") // compared by content
    private record Stack(Object[] backtrace) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Stack stack && Arrays.deepEquals(backtrace, stack.backtrace);
        }

        @Override
        public int hashCode() {
            return Arrays.deepHashCode(backtrace);
        }
    }

    private final Map<Stack, StackTraceElement[]> named = new ConcurrentHashMap<>();

    private final Map<Long, StackTraceElement[]> byPath = new ConcurrentHashMap<>();

    /** Cuts the trace of a throwable that is about to leave its frame, unless the application has seen or set it. */
    void trim(Throwable thrown) {
        synchronized (thrown) { // as its own methods are, since several threads may throw one instance
            if (ELEMENTS.get(thrown) == UNNAMED && BACKTRACE.get(thrown) != null) {
                thrown.setStackTrace(recordedFrame(thrown));
            }
        }
    }

    /** Adds the calling frame to the trace of a throwable that has just come back from the operation. */
    Throwable stitch(Throwable thrown, Operation operation, long path, UnwindingSites.@Nullable Site site) {
        if (thrown.getCause() != null) {
            Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
            for (Throwable cause = thrown.getCause(); cause != null && seen.add(cause); cause = cause.getCause()) {
                cause.setStackTrace(innermostFrame(cause.getStackTrace()));
            }
        }
        for (Throwable suppressed : thrown.getSuppressed()) {
            suppressed.setStackTrace(innermostFrame(suppressed.getStackTrace()));
        }
        StackTraceElement[] trace = innermostFrame(thrown.getStackTrace());
        boolean overflow = thrown instanceof StackOverflowError;
        if (trace.length < (overflow ? MAX_OVERFLOW_ELEMENTS : MAX_ELEMENTS)) {
            StackTraceElement[] here = site != null ? site.trace() : callingFrame(operation, path);
            // A method's prologue made the call, and the method is in the trace already.
            int skipped = operation.isMethod() && trace.length > 0 && here.length > 0 ? 1 : 0;
            int added = Math.min(here.length, MAX_ELEMENTS) - skipped;
            trace = Arrays.copyOf(trace, trace.length + added);
            System.arraycopy(here, skipped, trace, trace.length - added, added);
        }
        thrown.setStackTrace(overflow ? Arrays.copyOf(trace, Math.min(trace.length, MAX_OVERFLOW_ELEMENTS)) : trace);
        return thrown;
    }

    /** The calling thread's {@link #innermostFrame}. The array is shared, and must not change. */
    private StackTraceElement[] callingFrame(Operation operation, long path) {
        if (path == FramePath.UNKNOWN_PATH) {
            return recordedFrame(new Throwable());
        }
        // One site may call several classes, and the stack ends in the prologue of the method that it has called.
        Long key = path + ((long) operation.keyHash << Integer.SIZE);
        StackTraceElement[] frame = byPath.get(key);
        if (frame == null) {
            frame = recordedFrame(new Throwable());
            keep(byPath, key, frame);
        }
        return frame;
    }

    private static <K> void keep(Map<K, StackTraceElement[]> frames, K key, StackTraceElement[] frame) {
        if (frames.size() >= MAX_STACKS) {
            frames.clear();
        }
        if (frame.length <= MAX_STACK_DEPTH) {
            frames.put(key, frame);
        }
    }

    /** The {@link #innermostFrame} of the stack that the JVM recorded. The array is shared, and must not change. */
    private StackTraceElement[] recordedFrame(Throwable thrown) {
        if (!(BACKTRACE.get(thrown) instanceof Object[] backtrace) || (int) DEPTH.get(thrown) > MAX_STACK_DEPTH) {
            return innermostFrame(thrown.getStackTrace());
        }
        Stack stack = new Stack(backtrace);
        StackTraceElement[] frame = named.get(stack);
        if (frame == null) {
            // A subclass may override getStackTrace, so a plain throwable names the stack.
            Throwable plain = new Throwable();
            BACKTRACE.set(plain, backtrace);
            DEPTH.set(plain, (int) DEPTH.get(thrown));
            frame = innermostFrame(plain.getStackTrace());
            keep(named, stack, frame);
        }
        return frame;
    }

    /** The application's elements, down to where the runtime entered a shared object. */
    static StackTraceElement[] innermostFrame(StackTraceElement[] trace) {
        StackTraceElement[] kept = new StackTraceElement[trace.length];
        int count = 0;
        for (StackTraceElement element : trace) {
            String type = element.getClassName();
            if (ENTRIES.contains(type)) {
                break;
            }
            if (!isRuntime(type)) {
                kept[count++] = element;
            }
        }
        return count == kept.length ? kept : Arrays.copyOf(kept, count);
    }

    private static boolean isRuntime(String type) {
        if (type.startsWith("dev.weft.")) {
            for (String prefix : RUNTIME) {
                if (type.startsWith(prefix)) {
                    return true;
                }
            }
        }
        return false;
    }
}
