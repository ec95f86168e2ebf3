package dev.weft.loop;

import dev.weft.jdk.JdkMethod;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Has a virtual thread of the runtime's wait on a blocking socket as a platform thread does: an interrupt neither ends the
 * wait nor closes the socket, and its status stays. Other virtual threads keep the JDK's rule. See {@link SocketPatch}.
 */
public final class SocketWaits {
    /** How often a thread that is about to be stopped looks whether its time is up. */
    private static final long LOOK_NANOS = 10_000_000;

    /** The gate of a thread that waits this way. The thread itself makes each call. */
    public interface Waiter {
        /** Takes the interrupt status off the thread, so that it can park. */
        void beginSocketWait();

        /** Puts the status back. */
        void endSocketWait();

        /** Whether the thread has failed. It is interrupted when it does. */
        boolean isDead();

        /** Whether a dead thread's time is up, so that its socket is to be closed under it. */
        boolean mustStop();
    }

    /** Loaded at the first wait, since the JDK starts its pollers' threads then. */
    private static final class Jdk {
        static final MethodHandle POLL = JdkMethod.POLL_SOCKET.handle();

        private Jdk() {}
    }

    private SocketWaits() {}

    /** In place of the JDK's wait for a socket. Like that, it may return early, and takes 0 for no limit. */
    static void poll(int socket, int event, long nanos, BooleanSupplier isOpen) throws Throwable {
        if (!(VirtualThreads.gateOf(Thread.currentThread()) instanceof Waiter waiter)) {
            Jdk.POLL.invokeExact(socket, event, nanos, isOpen);
            return;
        }
        waiter.beginSocketWait();
        try {
            // An interrupt leaves a permit, which would end each wait at once.
            LockSupport.unpark(Thread.currentThread());
            LockSupport.park();
            long limit = waiter.isDead() && (nanos == 0 || nanos > LOOK_NANOS) ? LOOK_NANOS : nanos;
            Jdk.POLL.invokeExact(socket, event, limit, isOpen);
        } finally {
            waiter.endSocketWait();
        }
    }

    /** In place of the JDK's question after that wait. With true it closes the socket, if the status is set. */
    static boolean isInterrupted(Thread thread) {
        return VirtualThreads.gateOf(thread) instanceof Waiter waiter ? waiter.mustStop() : thread.isInterrupted();
    }
}
