package dev.weft.loop;

import dev.weft.jdk.JdkClass;
import dev.weft.jdk.JdkField;
import dev.weft.jdk.JdkInternals;
import dev.weft.jdk.JdkMethod;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Virtual threads on a scheduler of our own. The only class that knows the JDK's internal way to make them. */
public final class VirtualThreads {
    /** Earlier JDKs can leave a virtual thread parked for ever (JDK-8369227). */
    private static final Runtime.Version OLDEST_JDK = Runtime.Version.parse("25.0.3");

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
        if (!JdkInternals.areOpen()) {
            throw new IllegalStateException("Weft schedules virtual threads itself; start the JVM with"
                    + " --add-opens java.base/java.lang.invoke=ALL-UNNAMED");
        }
    }

    static Executor jdkScheduler() {
        return Internals.JDK_SCHEDULER;
    }

    /** Runs the work with the calling thread kept on its carrier, if it is virtual and this JVM allows that. */
    public static <T> T pinned(Supplier<T> work) {
        if (!Thread.currentThread().isVirtual() || !JdkInternals.areOpen()) {
            return work.get();
        }
        pin();
        try {
            return work.get();
        } finally {
            unpin();
        }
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
                Internals.PIN.invokeExact();
            } else {
                Internals.UNPIN.invokeExact();
            }
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
    }

    /** The gate that a loop was given for the thread, or null for any other thread. */
    public static Loop.@Nullable Gate gateOf(Thread thread) {
        Scheduled own = scheduledOf(thread);
        return own == null ? null : own.gate;
    }

    static @Nullable Scheduled scheduledOf(Thread thread) {
        Scheduled own =
                Internals.VIRTUAL_THREAD.isInstance(thread) && Internals.SCHEDULER.get(thread) instanceof Relay relay
                        ? relay.owner
                        : null;
        return own != null && own.thread == thread ? own : null;
    }

    /** One virtual thread, which its subclass schedules. */
    public abstract static class Scheduled {
        public final Thread thread;

        /** Only the thread itself changes it, between two jobs. */
        Loop.Gate gate;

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
        static final MethodHandle BUILDER = JdkMethod.NEW_VIRTUAL_THREAD_BUILDER
                .handle()
                .asType(MethodType.methodType(Thread.Builder.class, Executor.class));
        static final MethodHandle PIN = JdkMethod.PIN.handle();
        static final MethodHandle UNPIN = JdkMethod.UNPIN.handle();
        static final Executor JDK_SCHEDULER = (Executor) Objects.requireNonNull(JdkMethod.DEFAULT_SCHEDULER.call());
        static final Class<?> VIRTUAL_THREAD = JdkClass.VIRTUAL_THREAD.get();
        static final VarHandle SCHEDULER = JdkField.VIRTUAL_THREAD_SCHEDULER.handle();

        private Internals() {}
    }
}
