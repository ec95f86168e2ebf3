package dev.weft.thread.jvm;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Decides what an {@link OutOfMemoryError} does to a node. One that the application's code causes by asking for too
 * much at once is that call's exception, as in one process. One in the runtime's code may have left a protocol's step
 * half done, and a full heap may strike any thread, so those end the node, as a crash would.
 */
public final class OutOfMemory {
    /** Set for nodes. A client's JVM is the application's, and is never ended for it. */
    public static final boolean ENDS_PROCESS = Boolean.getBoolean("weft.endWhenOutOfMemory");

    /** The JVM's own code for this. */
    private static final int EXIT_CODE = 3;

    /** The heap is full with less than this share of it free. The collector keeps a twentieth for itself. */
    private static final int FULL_BELOW_ONE_IN = 8;

    // Both are made ahead, since there may be no memory to log with.
    private static final FileOutputStream STDERR = new FileOutputStream(FileDescriptor.err);
    private static final byte[] LAST_WORDS =
            "This node ends, because of an OutOfMemoryError that it cannot recover from; give it more heap\n"
                    .getBytes(StandardCharsets.UTF_8);

    private OutOfMemory() {}

    /** For whatever the runtime's own code has thrown. */
    public static void inRuntime(Throwable thrown) {
        if (ENDS_PROCESS && thrown instanceof OutOfMemoryError) {
            try {
                STDERR.write(LAST_WORDS);
            } catch (IOException _) {
                // The exit code says it too.
            } finally {
                Runtime.getRuntime().halt(EXIT_CODE);
            }
        }
    }

    /** For whatever the application's code has thrown. What filled the heap has not been collected yet. */
    public static void inApplication(Throwable thrown) {
        if (thrown instanceof OutOfMemoryError) {
            Runtime jvm = Runtime.getRuntime();
            if (jvm.maxMemory() - jvm.totalMemory() + jvm.freeMemory() < jvm.maxMemory() / FULL_BELOW_ONE_IN) {
                inRuntime(thrown);
            }
        }
    }

    /** For a thread that an exception has ended. */
    public static void uncaught(Thread thread, Throwable thrown) {
        inApplication(thrown);
        System.err.print("Exception in thread \"" + thread.getName() + "\" ");
        thrown.printStackTrace();
    }
}
