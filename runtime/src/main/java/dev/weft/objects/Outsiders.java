package dev.weft.objects;

import dev.weft.thread.Frame;
import dev.weft.values.JdkTypes;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.StringWriter;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has a thread that is in no call save what it may have changed, before it lets anyone know that it went on. That is
 * every part that has escaped, since there is no telling which it holds, and the body whose task it runs.
 */
final class Outsiders {
    /** Whether anything but a call has ever been able to change state in this process. Woven code asks first. */
    static volatile boolean any;

    private static final ThreadLocal<Outsiders> OWN = ThreadLocal.withInitial(Outsiders::new);

    private static final ClassValue<Boolean> SIGNALS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            if (type.getName().startsWith("java.util.") && !type.getName().startsWith("java.util.logging.")) {
                return JdkTypes.isConcurrent(type);
            }
            return type != StringWriter.class
                    && type != CharArrayWriter.class
                    && type != ByteArrayOutputStream.class
                    && (type.getClassLoader() == null
                            || JdkTypes.isConcurrent(type)
                            || Statics.isLogger(type.getName())
                            || type.getName().contains("Logger"));
        }
    };

    /** The statics that the thread has used outside calls and tasks, and the routes to the parts that it has changed. */
    private final Set<String> statics = new HashSet<>();

    /** Saving runs application code, which comes here again. */
    private boolean saving;

    private Outsiders() {}

    /** Before the thread signals by way of that object, or by none that is known. */
    static void publishing(@Nullable Object via) {
        ObjectSpace space = ObjectSpace.installed();
        if (space == null || (via != null && !SIGNALS.get(via.getClass()))) {
            return;
        }
        Frame frame = space.threads.frame();
        if (frame == null) {
            save(space, via);
        } else if (frame.isVisiting()) {
            // A lambda of the body, which may be a worker that never returns.
            space.escapes.settle(Identity.require(frame.body()), frame);
            space.threads.checkpoint();
        }
    }

    /** Before the thread releases a lock or calls a shared object. */
    static void checkpoint() {
        ObjectSpace space = any ? ObjectSpace.installed() : null;
        if (space != null && space.threads.frame() == null) {
            save(space, null);
        }
    }

    /** Before the thread calls a shared object, or blocks. */
    static void pausing() {
        ObjectSpace space = any ? ObjectSpace.installed() : null;
        Frame frame = space == null || !space.escapes.any() ? null : space.threads.frame();
        if (space != null && frame != null && frame.hasBody() && frame.touched() != 0) {
            space.escapes.checkOwn(Identity.require(frame.body()), frame);
        }
    }

    private static void save(ObjectSpace space, @Nullable Object via) {
        Outsiders own = OWN.get();
        if (own.saving || !space.threads.isOutside()) {
            return;
        }
        guarded(() -> {
            // A change to a concurrent part is the write itself, and no signal.
            String route = via == null ? null : space.escapes.routeTo(via);
            if (route != null) {
                own.statics.add(route);
            } else if (via == null || !Tasks.isGivers(via)) {
                Tasks.checkpoint();
                space.escapes.checkAll(own.statics);
            }
        });
    }

    /** At the end of a task, for which another thread may be waiting. */
    static void checkNoted() {
        ObjectSpace space = ObjectSpace.installed();
        if (space != null && (space.escapes.any() || space.escapes.suspects.any()) && space.threads.frame() == null) {
            guarded(() -> space.escapes.checkAll(OWN.get().statics));
        }
    }

    /** Runs work that saves. */
    static void guarded(Runnable work) {
        Outsiders own = OWN.get();
        boolean was = own.saving;
        own.saving = true;
        try {
            work.run();
        } finally {
            own.saving = was;
        }
    }

    /** A thread that is in no call and no task uses the static. */
    static void reaching(String route) {
        if (any) {
            OWN.get().statics.add(route);
        }
    }
}
