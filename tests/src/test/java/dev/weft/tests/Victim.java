package dev.weft.tests;

import static dev.weft.tests.harness.Promises.EVENTUALLY;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.LogicalThread;
import dev.weft.RefusedError;
import dev.weft.Shared;
import dev.weft.ThreadFailedError;
import dev.weft.Weft;
import dev.weft.tests.harness.Box;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A thread that can be failed at will, with no fault. */
record Victim(Trap trap, LogicalThread<?> thread) {
    /** An undoing here replaces a monitor, and so fails the thread that is in it. */
    @Shared
    @SuppressWarnings("UnusedVariable")
    static class Trap {
        private final Map<String, Object> monitors = new HashMap<>(Map.of("own", new Object()));
        private @Nullable Object unsavable;

        Object run(Box.Code<?> work) throws Exception {
            synchronized (Objects.requireNonNull(monitors.get("own"))) {
                return work.run();
            }
        }

        synchronized void spring() {
            monitors.put("other", new Object());
            unsavable = Thread.currentThread();
        }
    }

    static Victim start(Box.Code<?> work) {
        Trap trap = Weft.get(Trap.class, UUID.randomUUID().toString());
        return new Victim(trap, Weft.start(() -> trap.run(work)));
    }

    void kill() {
        assertThatThrownBy(trap::spring).isInstanceOf(RefusedError.class);
    }

    void awaitFailure() {
        assertThatThrownBy(() -> thread.join(EVENTUALLY)).hasCauseInstanceOf(ThreadFailedError.class);
    }
}
