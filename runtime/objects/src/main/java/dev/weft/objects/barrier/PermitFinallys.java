package dev.weft.objects.barrier;

import dev.weft.thread.state.Frame;
import dev.weft.thread.state.FrameLocks;
import dev.weft.thread.state.FrameLocks.Borrowing;
import dev.weft.values.bytecode.ReleasingFinallys;
import java.lang.StackWalker.StackFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the calling thread's stack whether a {@code finally} of its present call will release the permit that it has just taken.
 * Each release serves one acquisition, which <em>claims</em> it until the thread gives those permits back.
 */
@SuppressWarnings("ReferenceEquality") // a semaphore is known by its identity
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

    /** False if no release is left for these permits. */
    static boolean claim(Frame call, Semaphore semaphore, int count) {
        List<Borrowing> open = new ArrayList<>(call.locks().borrowings());
        boolean isClaimed = STACK.walk(frames -> claim(
                frames.dropWhile(PermitFinallys::isRuntimes).takeWhile(frame -> !isRuntimes(frame)),
                open,
                semaphore,
                count));
        if (isClaimed || open.size() > call.locks().borrowings().size()) {
            FrameLocks.setBorrowings(call, open);
        }
        return isClaimed;
    }

    /** Frees the claims of that many permits, the newest first. The calls are the thread's, from the innermost. */
    static void released(List<Frame> calls, Semaphore semaphore, int count) {
        int left = count;
        for (Frame call : calls) {
            List<Borrowing> open = call.locks().borrowings();
            for (int i = open.size() - 1; i >= 0 && left > 0; i--) {
                Borrowing each = open.get(i);
                if (each.semaphore() == semaphore) {
                    open.remove(i);
                    if (each.count() > left) {
                        open.add(i, new Borrowing(semaphore, each.name(), each.method(), each.count() - left));
                    }
                    left -= each.count();
                }
            }
        }
    }

    private static boolean isRuntimes(StackFrame frame) {
        String name = frame.getClassName();
        return name.startsWith("dev.weft.objects.") || name.startsWith("dev.weft.thread.");
    }

    /** The first frame is the one that has called the semaphore. */
    private static boolean claim(Stream<StackFrame> frames, List<Borrowing> open, Semaphore semaphore, int count) {
        String name = null;
        String callee = null;
        String contestedIn = null;
        Set<String> methods = new HashSet<>();
        List<Set<String>> released = new ArrayList<>();
        for (Iterator<StackFrame> each = frames.iterator(); each.hasNext(); ) {
            StackFrame frame = each.next();
            ReleasingFinallys finallys = finallysOf(frame, callee);
            name = name == null ? finallys.taken() : name;
            callee = frame.getMethodName();
            String method = frame.getClassName() + '.' + callee + frame.getDescriptor();
            contestedIn = contestedIn == null && finallys.isContested() ? method : contestedIn;
            if (finallys.released().isEmpty()) {
                continue;
            }
            methods.add(method);
            released.addAll(finallys.released());
            for (int i = 0; i < open.size(); i++) {
                Borrowing earlier = open.get(i);
                if (earlier.semaphore() == semaphore && earlier.method().equals(method) && finallys.releaseMany(name)) {
                    open.set(i, new Borrowing(semaphore, name, method, earlier.count() + count));
                    return true;
                }
            }
            List<String> taken = open.stream()
                    .filter(earlier -> methods.contains(earlier.method()))
                    .filter(earlier -> earlier.count() > 0 || earlier.semaphore() != semaphore)
                    .map(Borrowing::name)
                    .collect(Collectors.toCollection(ArrayList::new));
            int before = ReleasingFinallys.pairs(taken, released);
            // A release without a count gives back one permit.
            int needed = finallys.releaseMany(name) ? 1 : Math.clamp(count, 1, released.size() + 1);
            taken.addAll(Collections.nCopies(needed, name));
            if (ReleasingFinallys.pairs(taken, released) >= before + needed) {
                open.add(new Borrowing(semaphore, name, method, count));
                return true;
            }
        }
        if (name != null && contestedIn != null) {
            // This claim is for no permit. It keeps the release from a later permit of another semaphore.
            open.add(new Borrowing(semaphore, name, contestedIn, 0));
        }
        return false;
    }

    private static ReleasingFinallys finallysOf(StackFrame frame, @Nullable String callee) {
        return KNOWN.get(frame.getDeclaringClass())
                .computeIfAbsent(
                        new Place(frame.getMethodName(), frame.getDescriptor(), frame.getByteCodeIndex()),
                        _ -> ReleasingFinallys.after(frame, callee));
    }
}
