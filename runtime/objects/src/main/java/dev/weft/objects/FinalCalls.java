package dev.weft.objects;

import dev.weft.Action;
import dev.weft.objects.FinalSites.Rest;
import dev.weft.objects.shared.Identity;
import dev.weft.objects.shared.Operation;
import dev.weft.thread.api.Threads;
import dev.weft.thread.state.Frame;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.reflect.Method;
import java.util.Iterator;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a transaction's {@linkplain dev.weft.thread.transaction.LastCalls last calls}. Each method on the stack must be at a
 * {@linkplain FinalSites final site}, down to the body itself, or to the method that a last call runs. Any other frame is a no.
 */
final class FinalCalls {
    /** The hooks depend on this package, so it only has their name. */
    private static final String CALL_HOOKS = "dev.weft.objects.hooks.CallHooks";

    /** Hidden frames show, or the call of a method reference could be taken for a direct call in the same line. */
    private static final StackWalker WALKER =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES), 16);

    private static final Set<Class<?>> BOXES = Set.of(
            Boolean.class,
            Byte.class,
            Character.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class);

    /** Marks the stack below the body of an outermost transaction. */
    record Whole<V extends @Nullable Object, X extends Exception>(Action<V, X> body) implements Action<V, X> {
        @Override
        public V run() throws X {
            return body.run();
        }
    }

    private FinalCalls() {}

    /** Whether the request's reply is sure to be read without an error, and without a call of the application's. */
    static boolean hasSafeReply(Identity target, Operation operation, byte[] request) {
        return operation.member() instanceof Method method
                && !operation.mayGiveParts
                && method.getReturnType() != Class.class
                && !target.type.lendsValues(operation, Messages.idOf(request));
    }

    /** What follows the call that {@link Dispatch} is about to make, in its whole transaction. */
    static Rest restAfter(Threads threads, Operation operation) {
        if (operation.mayGiveParts || !threads.mayCallLast()) {
            return Rest.ANYTHING;
        }
        Frame frame = threads.frame();
        try {
            return frame == null || isSureToReturn(frame)
                    ? WALKER.walk(stack -> restOf(stack.iterator(), operation, frame))
                    : Rest.ANYTHING;
        } catch (TypeNotPresentException | LinkageError _) {
            return Rest.ANYTHING; // a method's descriptor names a class that is missing
        }
    }

    /**
     * Whether nothing can change or be refused once the frame's own code has ended. Only a plain object is in its final state by then. A
     * deleted one is checked for late changes, and a result that is not a number may be too large, or not fit to be copied.
     */
    private static boolean isSureToReturn(Frame frame) {
        Identity identity = Identity.require(frame.body());
        return identity.isPlain()
                && identity.deletion() == null
                && frame.code() instanceof Operation own
                && own.member() instanceof Method method
                && (method.getReturnType().isPrimitive() || BOXES.contains(method.getReturnType()));
    }

    private static Rest restOf(Iterator<StackFrame> stack, Operation operation, @Nullable Frame frame) {
        StackFrame next = stack.next();
        while (isOnTheWayOut(next.getDeclaringClass())) {
            next = stack.next();
        }
        String callee = signatureOf(next); // the handle's method, which has only passed the call on
        if (next.getDeclaringClass() != operation.member().getDeclaringClass() || !callee.equals(operation.signature)) {
            return Rest.ANYTHING;
        }
        Rest rest = Rest.NOTHING;
        while (rest.isIdle() && stack.hasNext()) {
            next = stack.next();
            Class<?> type = next.getDeclaringClass();
            if (type == Whole.class || type.isHidden() || type.getClassLoader() == null) {
                return (frame == null ? isBody(next, stack) : isInvoked(next, stack)) ? rest : Rest.ANYTHING;
            }
            String method = signatureOf(next);
            rest = rest.then(FinalSites.restOf(next, method, callee));
            callee = method;
        }
        return Rest.ANYTHING;
    }

    private static boolean isOnTheWayOut(Class<?> type) {
        Class<?> host = type.getNestHost();
        return host == FinalCalls.class
                || host == Dispatch.class
                || host.getName().equals(CALL_HOOKS);
    }

    private static boolean isBody(StackFrame first, Iterator<StackFrame> stack) {
        Class<?> type = first.getDeclaringClass();
        boolean isLambda = type.isHidden() && type.isSynthetic() && Action.class.isAssignableFrom(type);
        return (isLambda && stack.hasNext() ? stack.next().getDeclaringClass() : type) == Whole.class;
    }

    /** Whether the method above is the one that its frame was made for. One that is called in place has {@link Dispatch} below it. */
    private static boolean isInvoked(StackFrame first, Iterator<StackFrame> stack) {
        Class<?> type = first.getDeclaringClass();
        while (type.getPackageName().equals("java.lang.invoke") && stack.hasNext()) {
            type = stack.next().getDeclaringClass();
        }
        return type == Operation.class
                && stack.hasNext()
                && stack.next().getDeclaringClass().getNestHost() == Invoker.class;
    }

    private static String signatureOf(StackFrame frame) {
        return frame.getMethodName() + frame.getDescriptor();
    }
}
