package dev.weft.objects.task;

import dev.weft.values.reflect.Classes;
import java.lang.reflect.Modifier;
import java.util.stream.Stream;

/** Recognises the method that makes a class's one instance at its first use. Like a static initialiser, that works for the whole process. */
final class LazySingletons {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    private LazySingletons() {}

    static boolean isMakingOne() {
        return STACK.walk(methods -> methods.anyMatch(LazySingletons::isAccessor));
    }

    /** It takes nothing from its caller, and returns its own class, which has a static variable for the instance. */
    private static boolean isAccessor(StackWalker.StackFrame frame) {
        Class<?> type = frame.getDeclaringClass();
        return !Classes.isJdk(type)
                && frame.getDescriptor().equals("()" + type.descriptorString())
                && Stream.of(type.getDeclaredMethods())
                        .anyMatch(method -> method.getName().equals(frame.getMethodName())
                                && method.getParameterCount() == 0
                                && Modifier.isStatic(method.getModifiers()))
                && Stream.of(type.getDeclaredFields())
                        .anyMatch(field -> field.getType() == type
                                && Modifier.isStatic(field.getModifiers())
                                && !Modifier.isFinal(field.getModifiers()));
    }
}
