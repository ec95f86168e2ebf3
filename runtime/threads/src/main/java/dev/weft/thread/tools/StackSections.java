package dev.weft.thread.tools;

import dev.weft.inspect.Presence;
import dev.weft.jdk.JdkClass;
import dev.weft.model.Ref;
import dev.weft.thread.api.Tails;
import dev.weft.thread.call.Calls;
import dev.weft.thread.call.Invocations;
import dev.weft.thread.call.Operations;
import dev.weft.thread.head.Journey;
import dev.weft.thread.head.Outcall;
import dev.weft.thread.head.PendingCall;
import dev.weft.thread.message.Tail;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.ResidentObject;
import dev.weft.thread.state.ThreadSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Cuts a segment's Java stack where it enters an object and where it calls another member, and leaves out the runtime's
 * lines, with those of the JDK that the runtime called. Runs under the lock, so the frames and outcalls stay as they
 * are.
 */
final class StackSections {
    private static final String PERFORM = Calls.class.getName() + ".proceed";

    /** An operation that goes on with this runs here. With anything else, it has left or is about to. */
    private static final String RUN = Operations.class.getName() + ".run";

    private static final String WAIT = Calls.class.getName() + ".unwindOrPark";
    private static final String INVOKE = Invocations.class.getName() + ".invoke";

    /** A handle's method passes its call on with one of these, so the line before it is the callee's, and has not begun to run. */
    private static final Set<String> FORWARDS =
            Set.of("dev.weft.objects.hooks.CallHooks.call", "dev.weft.objects.hooks.CallHooks.callInner");

    private static final String CONSTRUCT = "dev.weft.objects.Bodies.construct";

    /** Each of these runs in a frame of its own. */
    private static final Set<String> ENTRIES = Set.of(
            "dev.weft.objects.Invoker.invoke",
            CONSTRUCT,
            "dev.weft.objects.Dispatch.runInside",
            "dev.weft.objects.Dispatch.inside");

    /** A task may enter its owner's frame only when it first changes the state. */
    private static final String TASK = "dev.weft.objects.task.Tasks.perform";

    private static final String WRAPPER = "dev.weft.objects.task.TaskWrapper$$";

    private static final List<String> RUNTIME = Stream.of(
                    "objects", "thread", "values", "context", "loop", "spi", "cli", "console")
            .map(name -> "dev.weft." + name + ".")
            .toList();

    /** The JDK's waits that woven code makes through the runtime. A dead thread can stay in one, so it is shown by its own name. */
    private static final Map<String, String> WAITS = Map.of(
            "dev.weft.objects.hooks.WaitSubstitutes.join",
            "CompletableFuture.join",
            "dev.weft.objects.hooks.WaitSubstitutes.get",
            "Future.get",
            "dev.weft.objects.hooks.WaitSubstitutes.readLock",
            "locks.StampedLock.readLock",
            "dev.weft.objects.hooks.WaitSubstitutes.writeLock",
            "locks.StampedLock.writeLock",
            "dev.weft.objects.hooks.WaitSubstitutes.awaitAdvance",
            "Phaser.awaitAdvance",
            "dev.weft.objects.hooks.WaitSubstitutes.arriveAndAwaitAdvance",
            "Phaser.arriveAndAwaitAdvance",
            "dev.weft.objects.hooks.LockHooks.awaitPermit",
            "Semaphore.acquireUninterruptibly",
            "dev.weft.objects.hooks.LockHooks.awaitPermits",
            "Semaphore.acquireUninterruptibly");

    private final List<Presence.Visit> visits = new ArrayList<>();
    private final ArrayDeque<Frame> frames;
    private final ArrayDeque<Outcall> outcalls = new ArrayDeque<>();
    private final ArrayDeque<Journey> journeys = new ArrayDeque<>();
    private final Tails tails;
    private final ThreadSegment segment;

    private final List<String> lines = new ArrayList<>();
    private String object = "";

    private StackSections(ThreadSegment segment, Tails tails) {
        this.tails = tails;
        this.segment = segment;
        this.frames = framesOf(segment);
        for (Outcall call = segment.outcall(); call != null; call = call.outerOutcall()) {
            outcalls.push(call);
        }
        for (Journey next = segment.journey(); next != null && segment.death() == null; next = next.outer) {
            journeys.push(next);
        }
    }

    /** Outermost first. */
    static List<Presence.Visit> of(ThreadSegment segment, Tails tails) {
        Thread thread = segment.thread();
        if (thread == null && segment.frame() == null && !segment.hasHead()) {
            return List.of();
        }
        List<StackTraceElement> stack = thread == null
                ? List.of()
                : Arrays.asList(thread.getStackTrace()).reversed();
        return new StackSections(segment, tails)
                .cut(Stream.concat(unwound(segment).stream(), stack.stream()).toList());
    }

    /** What the unwound frames would have on a Java stack, outermost first. They all lie below the others. */
    private static List<StackTraceElement> unwound(ThreadSegment segment) {
        List<StackTraceElement> stack = new ArrayList<>();
        ArrayDeque<PendingCall> calls = new ArrayDeque<>();
        for (PendingCall call = segment.pendingCall(); call != null; call = call.outer) {
            calls.push(call);
        }
        for (Frame frame : framesOf(segment)) {
            if (!frame.isUnwound() || calls.isEmpty()) {
                break;
            }
            stack.addAll(frame.callSite().stack().reversed());
            stack.add(element(PERFORM));
            stack.add(element(calls.pop().isHere() ? RUN : WAIT));
        }
        return stack;
    }

    private static StackTraceElement element(String method) {
        int dot = method.lastIndexOf('.');
        return new StackTraceElement(method.substring(0, dot), method.substring(dot + 1), null, -1);
    }

    /** Outermost first. */
    private static ArrayDeque<Frame> framesOf(ThreadSegment segment) {
        ArrayDeque<Frame> frames = new ArrayDeque<>();
        for (Frame frame = segment.frame(); frame != null; frame = frame.outer) {
            frames.push(frame);
        }
        return frames;
    }

    private boolean isEntry(String method) {
        Frame next = frames.peek();
        return next != null
                && (ENTRIES.contains(method)
                        || (next.tasks().isVisiting() && (method.equals(TASK) || method.startsWith(WRAPPER))));
    }

    private List<Presence.Visit> cut(List<StackTraceElement> stack) {
        boolean inApplication = false;
        boolean invoking = false;
        boolean forwarding = false;
        String previous = "";
        addTails();
        for (StackTraceElement element : stack) {
            String type = element.getClassName();
            String method = type + "." + element.getMethodName();
            if (RUNTIME.stream().anyMatch(type::startsWith)) {
                if (inApplication && WAITS.containsKey(method)) {
                    lines.addFirst("java.util.concurrent." + WAITS.get(method) + "(Unknown Source)");
                }
                inApplication = false;
                invoking |= method.equals(INVOKE);
                forwarding |= FORWARDS.contains(method);
                if (previous.equals(PERFORM) && !method.equals(RUN) && !outcalls.isEmpty()) {
                    callOut(forwarding && !lines.isEmpty() ? lines.removeFirst() : "");
                } else if (isEntry(method) && !method.equals(previous)) {
                    String callee = forwarding && !lines.isEmpty() ? lines.removeFirst() : null;
                    forwarding = false;
                    enter(frames.pop().ref()); // a bridge method shows the same name twice
                    if (callee != null && method.equals(CONSTRUCT)) {
                        lines.add(callee); // any other entry goes on to show that method's own line
                    }
                }
            } else {
                inApplication |= element.getModuleName() == null;
                if (inApplication
                        && !type.startsWith("jdk.internal.")
                        && !type.equals(JdkClass.VIRTUAL_THREAD.className())) {
                    invoking = false;
                    forwarding = false;
                    lines.addFirst(line(element));
                }
            }
            previous = method;
        }
        while (!outcalls.isEmpty()) {
            callOut(""); // the JVM cuts a very deep stack short
        }
        frames.forEach(frame -> enter(frame.ref()));
        ResidentObject awaited = ThreadQueries.awaitedBy(segment);
        if (invoking && awaited != null && !lines.isEmpty()) {
            // A call within this node that queues has no frame yet, and its method's line is the callee's.
            String callee = lines.removeFirst();
            enter(awaited.ref);
            lines.add(callee);
        }
        if (segment.hasHead() || !lines.isEmpty()) {
            end("", 0, Integer.MAX_VALUE);
        }
        return visits;
    }

    private void enter(Ref ref) {
        if (!object.isEmpty() || !lines.isEmpty()) {
            end(
                    "",
                    0,
                    outcalls.isEmpty() ? Integer.MAX_VALUE : outcalls.element().chainSize());
        }
        object = ref.toString();
    }

    private void callOut(String calledLine) {
        Outcall call = outcalls.pop();
        end(calledLine, call.target(), call.chainSize());
        addTails();
    }

    /** Adds the frames that have come here with a call, if that is next. */
    private void addTails() {
        Outcall next = outcalls.peek();
        if (journeys.isEmpty() || (next != null && next.depth() <= journeys.element().baseDepth)) {
            return;
        }
        for (Tail tail : Tail.readAll(journeys.pop().tails()).reversed()) {
            List<String> stack = tails.stackOf(tail.frame()).stream()
                    .map(StackSections::line)
                    .toList();
            object = tail.object().toString();
            stack.stream().skip(1).forEach(lines::add);
            end(stack.isEmpty() ? "" : stack.getFirst(), 0, next == null ? Integer.MAX_VALUE : next.chainSize());
        }
    }

    private void end(String calledLine, long callee, int progress) {
        visits.add(new Presence.Visit(object, List.copyOf(lines), calledLine, callee, progress));
        lines.clear();
        object = "";
    }

    private static String line(StackTraceElement element) {
        return element.getClassName() + "." + element.getMethodName() + "(" + source(element) + ")";
    }

    private static String source(StackTraceElement element) {
        String file = Objects.requireNonNullElse(element.getFileName(), "Unknown Source");
        return element.getLineNumber() > 0 ? file + ":" + element.getLineNumber() : file;
    }
}
