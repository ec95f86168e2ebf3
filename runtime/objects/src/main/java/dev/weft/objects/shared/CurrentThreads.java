package dev.weft.objects.shared;

import dev.weft.RefusedError;
import dev.weft.thread.api.Threads;
import dev.weft.thread.jvm.ClassInits;
import dev.weft.thread.state.Attempt;
import dev.weft.thread.state.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The thread runtime that woven code works with. A process has at most one, and woven code also runs while it has none. */
public final class CurrentThreads {
    // Linked here, since compiled code that reaches an unlinked lambda is thrown away, in every thread parked in it.
    public static final Consumer<Threads> POLL = Threads::poll;
    public static final Consumer<Threads> POLL_IN_HANDLER = Threads::pollInHandler;
    public static final Consumer<Threads> POLL_WITHOUT_STOPPING = Threads::pollWithoutStopping;

    private static volatile @Nullable Threads installed;

    /** The runtime that was installed last. Its dead threads may still have to be stopped once it is closed. */
    private static volatile @Nullable Threads latest;

    private CurrentThreads() {}

    public static void set(@Nullable Threads threads) {
        installed = threads;
        if (threads != null) {
            latest = threads;
        }
    }

    /** Null while this process is in no cluster. */
    public static @Nullable Threads maybe() {
        return installed;
    }

    public static Threads require() {
        Threads threads = installed;
        if (threads == null) {
            throw closed();
        }
        return threads;
    }

    /** The error for a use of a shared object while this process is in no cluster. */
    public static IllegalStateException closed() {
        return new IllegalStateException("This shared object's session has been closed. Connect again to use it.");
    }

    /** The calling thread's innermost frame, if any. */
    public static @Nullable Frame frame() {
        Threads threads = installed;
        return threads == null ? null : threads.frame();
    }

    /** As {@link #frame}, for a hook that only guards the body against other threads. No other can get at an attempt's, so that has none. */
    public static @Nullable Frame frameAmongOthers() {
        return Attempt.current() == null ? frame() : null;
    }

    /** Does nothing before the first session. An error in a class's initialiser would ruin the class for healthy threads, so a death waits until it is over. */
    public static void tell(Consumer<Threads> event) {
        Threads threads = latest;
        if (threads != null) {
            try {
                event.accept(threads);
            } catch (RefusedError | VirtualMachineError other) {
                throw other;
            } catch (Error death) {
                if (!ClassInits.isRunning(Thread.currentThread())) {
                    throw death;
                }
            }
        }
    }
}
