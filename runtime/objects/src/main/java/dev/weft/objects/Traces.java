package dev.weft.objects;

import dev.weft.jdk.JdkField;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.state.FramePath;
import dev.weft.values.reflect.RawMemory;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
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
            BriefCalls.class.getName(),
            TailRunner.Entry.class.getName(),
            Bodies.class.getName(),
            StateEncoder.class.getName(),
            StateRestorer.class.getName());

    /** Past this many elements, further callers are left out: each hop would copy them all again. */
    private static final int MAX_ELEMENTS = 256;

    /** The same for a throwable and all that it encloses. A chain whose every hop wraps the exception would otherwise send megabytes. */
    private static final int MAX_TOTAL_ELEMENTS = 4_096;

    private static final StackTraceElement[] NO_ELEMENTS = {};

    /** An overflow comes back through up to 2,000 hops, and a few turns show what recurs. */
    private static final int MAX_OVERFLOW_ELEMENTS = 24;

    /** With the next limit, it keeps the named stacks under 20 MB. */
    private static final int MAX_STACKS = 1_024;

    private static final int MAX_STACK_DEPTH = 256;

    private static final String[] RUNTIME = {
        "dev.weft.objects.", "dev.weft.thread.", "dev.weft.values.", "dev.weft.loop.", "dev.weft.context."
    };

    private static final VarHandle BACKTRACE = JdkField.THROWABLE_BACKTRACE.handle();
    private static final VarHandle DEPTH = JdkField.THROWABLE_DEPTH.handle();
    private static final VarHandle ELEMENTS = JdkField.THROWABLE_STACK_TRACE.handle();

    private static final VarHandle CAUSE = JdkField.THROWABLE_CAUSE.handle();
    private static final VarHandle SUPPRESSED = JdkField.THROWABLE_SUPPRESSED.handle();
    private static final List<?> NONE_SUPPRESSED = (List<?>) SUPPRESSED.get(new Throwable());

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

    private record Calling(long path, Operation callee) {}

    private final Map<Calling, StackTraceElement[]> byPath = new ConcurrentHashMap<>();

    @SuppressWarnings("ArrayRecordComponent") // compared by content
    private record Encoded(byte[] bytes) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Encoded encoded && Arrays.equals(bytes, encoded.bytes);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(bytes);
        }
    }

    private final Map<Encoded, StackTraceElement[]> callers = new ConcurrentHashMap<>();

    /** The elements of a frame that an exception has passed through. They are read once, so the array is shared and must not change. */
    StackTraceElement[] ofCaller(byte[] bytes, Function<byte[], @Nullable Object> reader) {
        Encoded key = new Encoded(bytes);
        StackTraceElement[] frame = callers.get(key);
        if (frame == null) {
            frame = (StackTraceElement[]) Objects.requireNonNull(reader.apply(bytes));
            keep(callers, key, frame);
        }
        return frame;
    }

    /** What {@code wait} throws, with a trace that is known. The constructor would walk the stack. */
    static InterruptedException interruption(StackTraceElement[] trace) {
        InterruptedException made = (InterruptedException) RawMemory.blank(InterruptedException.class);
        CAUSE.set(made, made);
        SUPPRESSED.set(made, NONE_SUPPRESSED);
        ELEMENTS.set(made, trace.clone());
        return made;
    }

    /** Cuts the trace of a throwable that is about to leave its frame, unless the application has seen or set it. */
    void trim(Throwable thrown) {
        synchronized (thrown) { // as its own methods are, since several threads may throw one instance
            if (ELEMENTS.get(thrown) == UNNAMED && BACKTRACE.get(thrown) != null) {
                thrown.setStackTrace(recordedFrame(thrown));
            }
        }
    }

    /** Adds the calling frame to the traces of a throwable that has just come back from the operation, and of those that it encloses. */
    Throwable stitch(Throwable thrown, Operation operation, long path, UnwindingSites.@Nullable Site site) {
        return stitch(thrown, operation.isMethod(), () -> site != null ? site.trace() : callingFrame(operation, path));
    }

    /** The same, for a caller that is given. It has called a method, or else used a field. */
    static Throwable stitch(Throwable thrown, boolean calledAMethod, Supplier<StackTraceElement[]> caller) {
        StackTraceElement[] trace = innermostFrame(thrown.getStackTrace());
        List<Throwable> enclosed = enclosedBy(thrown);
        StackTraceElement[] here = enclosed.isEmpty() && trace.length >= limitOf(thrown) ? NO_ELEMENTS : caller.get();
        join(thrown, trace, here, calledAMethod);
        int total = 0;
        for (Throwable other : enclosed) {
            other.setStackTrace(innermostFrame(other.getStackTrace()));
            total += other.getStackTrace().length;
        }
        for (Throwable other : enclosed) {
            StackTraceElement[] own = other.getStackTrace();
            // One that another thread or another method has made had other callers.
            boolean isOfThisCall = (trace.length > 0 && startsFrom(own, trace[trace.length - 1]))
                    || (calledAMethod && here.length > 0 && startsFrom(own, here[0]));
            if (isOfThisCall && total < MAX_TOTAL_ELEMENTS) {
                join(other, own, here, calledAMethod);
                total += other.getStackTrace().length - own.length;
            }
        }
        return thrown;
    }

    /** The throwable's cause and suppressed exceptions, and theirs in turn, each once. */
    private static List<Throwable> enclosedBy(Throwable thrown) {
        if (thrown.getCause() == null && thrown.getSuppressed().length == 0) {
            return List.of();
        }
        List<Throwable> all = new ArrayList<>(List.of(thrown));
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        seen.add(thrown);
        for (int i = 0; i < all.size(); i++) {
            Stream.concat(
                            Stream.ofNullable(all.get(i).getCause()),
                            Stream.of(all.get(i).getSuppressed()))
                    .filter(seen::add)
                    .forEach(all::add);
        }
        return all.subList(1, all.size());
    }

    /** Whether the trace's outermost element is in the same method as the given one. */
    private static boolean startsFrom(StackTraceElement[] trace, StackTraceElement method) {
        return trace.length > 0
                && trace[trace.length - 1].getMethodName().equals(method.getMethodName())
                && trace[trace.length - 1].getClassName().equals(method.getClassName());
    }

    /** Gives the throwable its callee's elements and then its caller's. */
    private static void join(
            Throwable thrown, StackTraceElement[] callee, StackTraceElement[] caller, boolean calledAMethod) {
        StackTraceElement[] trace = callee;
        if (callee.length < limitOf(thrown) && caller.length > 0) {
            // A method's prologue made the call, and the method is in the trace already.
            int skipped = calledAMethod && callee.length > 0 ? 1 : 0;
            int added = Math.min(caller.length, MAX_ELEMENTS) - skipped;
            trace = Arrays.copyOf(callee, callee.length + added);
            System.arraycopy(caller, skipped, trace, callee.length, added);
        }
        if (thrown instanceof StackOverflowError && trace.length > MAX_OVERFLOW_ELEMENTS) {
            trace = Arrays.copyOf(trace, MAX_OVERFLOW_ELEMENTS);
        }
        thrown.setStackTrace(trace);
    }

    private static int limitOf(Throwable thrown) {
        return thrown instanceof StackOverflowError ? MAX_OVERFLOW_ELEMENTS : MAX_ELEMENTS;
    }

    /** The calling thread's {@link #innermostFrame}. The array is shared, and must not change. */
    private StackTraceElement[] callingFrame(Operation operation, long path) {
        if (path == FramePath.UNKNOWN_PATH) {
            return recordedFrame(new Throwable());
        }
        // One site may call several classes, and the stack ends in the prologue of the method that it has called.
        Calling key = new Calling(path, operation);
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
