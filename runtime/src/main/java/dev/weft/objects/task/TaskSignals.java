package dev.weft.objects.task;

import dev.weft.objects.barrier.Parts;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import dev.weft.values.jdk.JdkTypes;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** Has a task save what it has changed before it lets anyone know that it went on, since a worker may never end. */
public final class TaskSignals {
    /** Whether a body has ever given code to another thread in this process. Woven code asks first. */
    private static volatile boolean any;

    private static final ClassValue<Boolean> SIGNALS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            if (type.getName().startsWith("java.util.") && !type.getName().startsWith("java.util.logging.")) {
                return JdkTypes.isConcurrent(type);
            }
            return type != StringWriter.class
                    && type != CharArrayWriter.class
                    && type != ByteArrayOutputStream.class
                    && (type.getClassLoader() == null || JdkTypes.isConcurrent(type));
        }
    };

    private TaskSignals() {}

    public static boolean any() {
        return any;
    }

    static void enable() {
        any = true;
    }

    /** Before the thread signals by way of that object, or by none that is known. A change to a part is no signal. */
    public static void publishing(@Nullable Object via) {
        Threads threads = CurrentThreads.maybe();
        if (threads == null || (via != null && !SIGNALS.get(via.getClass()))) {
            return;
        }
        Frame frame = threads.frame();
        if (frame != null && frame.isVisiting() && (via == null || !Parts.isClaimed(via))) {
            threads.checkpoint();
            CurrentThreads.tell(
                    CurrentThreads.POLL); // a dead thread has saved nothing, and the checkpoint does not say so
        }
    }
}
