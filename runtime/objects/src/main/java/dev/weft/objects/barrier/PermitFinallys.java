package dev.weft.objects.barrier;

import dev.weft.values.bytecode.ReleasingFinallys;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Tells from the calling thread's stack whether a {@code finally} of its present call will release the permit that it has just taken. */
final class PermitFinallys {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private record Place(String method, String descriptor, int index) {}

    private static final ClassValue<Map<Place, ReleasingFinallys>> KNOWN = new ClassValue<>() {
        @Override
        protected Map<Place, ReleasingFinallys> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private PermitFinallys() {}

    static boolean willRelease() {
        return STACK.walk(frames ->
                willRelease(frames.dropWhile(PermitFinallys::isRuntimes).takeWhile(frame -> !isRuntimes(frame))));
    }

    private static boolean isRuntimes(StackFrame frame) {
        String name = frame.getClassName();
        return name.startsWith("dev.weft.objects.") || name.startsWith("dev.weft.thread.");
    }

    /** The first frame is the one that has called the semaphore. */
    private static boolean willRelease(Stream<StackFrame> frames) {
        String semaphore = null;
        String callee = null;
        for (Iterator<StackFrame> each = frames.iterator(); each.hasNext(); ) {
            StackFrame frame = each.next();
            String called = callee;
            ReleasingFinallys finallys = KNOWN.get(frame.getDeclaringClass())
                    .computeIfAbsent(
                            new Place(frame.getMethodName(), frame.getDescriptor(), frame.getByteCodeIndex()),
                            _ -> ReleasingFinallys.after(frame, called));
            semaphore = semaphore == null ? finallys.taken() : semaphore;
            if (finallys.release(semaphore)) {
                return true;
            }
            callee = frame.getMethodName();
        }
        return false;
    }
}
