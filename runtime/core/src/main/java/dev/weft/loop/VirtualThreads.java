package dev.weft.loop;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual threads on a scheduler of our own. The only class that knows the JDK's internal way to make them. */
public final class VirtualThreads {
    /** Earlier JDKs can leave a virtual thread parked for ever (JDK-8369227). */
    private static final Runtime.Version OLDEST_JDK = Runtime.Version.parse("25.0.3");

    private static final List<String> INTERNALS = List.of("java.lang", "jdk.internal.vm");

    private VirtualThreads() {}

    /** Throws an IllegalStateException that names the fix if this JVM cannot run them. */
    public static void requireSupport() {
        if (Runtime.version().compareToIgnoreOptional(OLDEST_JDK) < 0) {
            throw new IllegalStateException(
                    "Weft needs JDK " + OLDEST_JDK + " or later, and this is " + Runtime.version()
                            + ", which can leave virtual threads parked for ever; set JAVA_HOME to a newer JDK");
        }
        if (Runtime.version().feature() != OLDEST_JDK.feature()) {
            throw new IllegalStateException("Weft relies on internals of JDK " + OLDEST_JDK.feature() + ", and this is "
                    + Runtime.version() + "; set JAVA_HOME to a JDK " + OLDEST_JDK.feature());
        }
        for (String internal : INTERNALS) {
            if (!isOpen(internal)) {
                throw new IllegalStateException(
                        "Weft schedules virtual threads itself; start the JVM with --add-opens java.base/" + internal
                                + "=ALL-UNNAMED");
            }
        }
    }

    static Executor jdkScheduler() {
        return Internals.JDK_SCHEDULER;
    }

    /** Runs the work with the calling thread kept on its carrier, if it is virtual and this JVM allows that. */
    public static <T> T pinned(Supplier<T> work) {
        if (!Thread.currentThread().isVirtual() || !INTERNALS.stream().allMatch(VirtualThreads::isOpen)) {
            return work.get();
        }
        pin();
        try {
            return work.get();
        } finally {
            unpin();
        }
    }

    private static boolean isOpen(String internal) {
        return Thread.class.getModule().isOpen(internal, VirtualThreads.class.getModule());
    }

    /** Keeps a virtual thread on its carrier, even if it blocks, until the matching {@link #unpin}. */
    static void pin() {
        setPinned(true);
    }

    static void unpin() {
        setPinned(false);
    }

    /** Each handle has a call of its own, so that the compiler sees a constant. */
    private static void setPinned(boolean pinned) {
        try {
            if (pinned) {
                Internals.PIN.invoke();
            } else {
                Internals.UNPIN.invoke();
            }
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** The gate that a loop was given for the thread, or null for any other thread. */
    public static Loop.@Nullable Gate gateOf(Thread thread) {
        Scheduled own =
                Internals.VIRTUAL_THREAD.isInstance(thread) && Internals.SCHEDULER.get(thread) instanceof Relay relay
                        ? relay.owner
                        : null;
        return own != null && own.thread == thread ? own.gate : null;
    }

    /** One virtual thread, which its subclass schedules. */
    public abstract static class Scheduled {
        public final Thread thread;
        final Loop.Gate gate;
        private final Relay relay;

        /** Set by the thread's start, which happens before every other call. */
        private @Nullable Runnable continuation;

        /** The thread is not started. */
        @SuppressWarnings("this-escape") // the relay only keeps the reference until the thread starts
        protected Scheduled(Runnable body, Loop.Gate gate) {
            this.gate = gate;
            this.relay = new Relay(this);
            this.thread = create(relay, body);
        }

        /** The thread can run, and a platform thread must {@link #resume} it. Its last run may not have quite returned. */
        protected abstract void submit();

        /** Runs the thread until it parks, yields or ends. */
        protected final void resume() {
            Objects.requireNonNull(continuation).run();
            if (!thread.isAlive()) {
                relay.owner = null;
            }
        }

        private boolean isOwn(Runnable runnable) {
            if (continuation == null) {
                continuation = runnable;
            }
            return continuation == runnable;
        }
    }

    /**
     * The scheduler that the JDK sees for one of our threads.
     *
     * <p>A virtual thread inherits its maker's scheduler. Those made by application code or by the JDK, such as its socket
     * pollers, must outlive ours, so they are passed on to the JDK's scheduler.
     */
    private static final class Relay implements Executor {
        /** Null once the thread has ended, so that its children keep nothing of it. A child may see either value. */
        private @Nullable Scheduled owner;

        Relay(Scheduled owner) {
            this.owner = owner;
        }

        @Override
        public void execute(Runnable runnable) {
            Scheduled own = owner;
            if (own != null && own.isOwn(runnable)) {
                own.submit();
            } else {
                Internals.JDK_SCHEDULER.execute(runnable);
            }
        }
    }

    private static Thread create(Executor scheduler, Runnable body) {
        try {
            Thread.Builder builder = (Thread.Builder) Internals.BUILDER.invoke(scheduler);
            return builder.inheritInheritableThreadLocals(false).unstarted(body);
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    private static final class Internals {
        static final MethodHandle BUILDER;
        static final MethodHandle PIN;
        static final MethodHandle UNPIN;
        static final Executor JDK_SCHEDULER;
        static final Class<?> VIRTUAL_THREAD;
        static final VarHandle SCHEDULER;

        static {
            try {
                MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(Thread.class, MethodHandles.lookup());
                Class<?> builder = Class.forName("java.lang.ThreadBuilders$VirtualThreadBuilder");
                BUILDER = lookup.findConstructor(builder, MethodType.methodType(void.class, Executor.class))
                        .asType(MethodType.methodType(Thread.Builder.class, Executor.class));
                Class<?> continuation = Class.forName("jdk.internal.vm.Continuation");
                PIN = MethodHandles.lookup().unreflect(continuation.getMethod("pin"));
                UNPIN = MethodHandles.lookup().unreflect(continuation.getMethod("unpin"));
                Class<?> thread = Class.forName("java.lang.VirtualThread");
                VIRTUAL_THREAD = thread;
                SCHEDULER = MethodHandles.privateLookupIn(thread, MethodHandles.lookup())
                        .findVarHandle(thread, "scheduler", Executor.class);
                var scheduler = thread.getDeclaredMethod("defaultScheduler");
                scheduler.setAccessible(true);
                JDK_SCHEDULER = (Executor) scheduler.invoke(null);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("this JDK does not let Weft schedule virtual threads; use JDK 25", e);
            }
        }

        private Internals() {}
    }
}
