package dev.weft.wire;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Shows how often code copies a large array. */
public final class Allocation {
    private Allocation() {}

    /** The bytes that this thread allocates while it runs the code. */
    public static long of(Runnable code) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        code.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }
}
