package dev.weft.objects.barrier;

import dev.weft.objects.shared.CurrentThreads;
import dev.weft.thread.state.Frame;
import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.WholeCode;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.reflect.Classes;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The code of one class of callbacks: its own and inherited methods, and the lambdas and inner objects that it makes. */
public final class CallbackCode {
    /** The frame of a lambda's own class is hidden, and is all that shows of a method reference. */
    static final StackWalker STACK =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    /** Stands for every method reference among the names of lambdas' bodies, since the weaver renames the targets of some. */
    private static final String REFERENCE = "::";

    private static final ClassValue<CallbackCode> ALL = new ClassValue<>() {
        @Override
        protected CallbackCode computeValue(Class<?> type) {
            return new CallbackCode(type);
        }
    };

    /** The names of the instance methods in a class's source. */
    private static final ClassValue<Set<String>> METHODS = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            return Stream.ofNullable(ClassFiles.maybeOf(type))
                    .flatMap(model -> model.methods().stream())
                    .filter(method -> !method.flags().has(AccessFlag.STATIC)
                            && !method.flags().has(AccessFlag.SYNTHETIC))
                    .map(method -> method.methodName().stringValue())
                    .collect(Collectors.toSet());
        }
    };

    private final Class<?> type;

    /** The class that has the callback's bytecode. */
    final Class<?> host;

    /** For a lambda: the names of the lambdas' bodies inside it, and of the classes that it makes objects of. */
    private final Set<String> made = new HashSet<>();

    private final Map<Class<?>, Boolean> answers = new ConcurrentHashMap<>();

    private CallbackCode(Class<?> type) {
        this.type = type;
        Class<?> around = AppLambdas.maybeHost(type);
        this.host = around == null ? type : around;
        ClassModel model = around == null ? null : ClassFiles.maybeOf(around);
        if (model != null) {
            addMadeBy(model, nameOf(AppLambdas.targetName(type)));
        }
    }

    static CallbackCode of(Object callback) {
        return ALL.get(callback.getClass());
    }

    private static String nameOf(String target) {
        return WholeCode.isNumbered(target) ? target : REFERENCE;
    }

    private void addMadeBy(ClassModel model, String body) {
        List<CodeElement> code = model.methods().stream()
                .filter(method -> method.methodName().equalsString(body))
                .flatMap(method -> ClassFiles.code(method).stream())
                .toList();
        for (CodeElement element : code) {
            if (element instanceof NewObjectInstruction creation) {
                String name = creation.className().asInternalName().replace('/', '.');
                if (name.startsWith(host.getName() + "$")) {
                    made.add(name);
                }
            } else if (element instanceof InvokeDynamicInstruction site) {
                for (ConstantDesc argument : site.bootstrapArgs()) {
                    if (argument instanceof DirectMethodHandleDesc target && made.add(nameOf(target.methodName()))) {
                        addMadeBy(model, nameOf(target.methodName()));
                    }
                }
            }
        }
    }

    /** Whether some of this code may still run once the callback itself is gone. */
    boolean mayOutliveCallback() {
        return !type.isHidden() || !made.isEmpty();
    }

    boolean includes(Class<?> other) {
        if (other == type || Classes.isJdk(other)) {
            return other == type;
        }
        Boolean answer = answers.get(other);
        if (answer == null) {
            answer = other.isAssignableFrom(type) || makes(other);
            answers.put(other, answer);
        }
        return answer;
    }

    private boolean makes(Class<?> other) {
        if (!other.getName().startsWith(host.getName() + "$") || !Classes.isLambdaOrInner(other)) {
            return false;
        }
        Class<?> around = other.isHidden() ? AppLambdas.maybeHost(other) : other.getEnclosingClass();
        if (around != host) {
            return around != null && makes(around);
        }
        return host == type || made.contains(other.isHidden() ? nameOf(AppLambdas.targetName(other)) : other.getName());
    }

    /**
     * Whether the calling thread, which is about to change the target, does so for this code. A method of the shared object that
     * the thread is in acts for that object, whoever has called it.
     */
    boolean isChanging(Object target) {
        return isActingOn(target.getClass());
    }

    /** As {@link #isChanging}, for a class of callbacks and a call on an object of the target class. */
    public static boolean isCalling(Class<?> callback, Class<?> target) {
        return ALL.get(callback).isActingOn(target);
    }

    private boolean isActingOn(Class<?> target) {
        Frame frame = CurrentThreads.frame();
        Object body = frame == null ? null : frame.maybeBody();
        return STACK.walk(frames -> frames.takeWhile(one -> !isMethodOf(body, one, target))
                .anyMatch(one -> includes(one.getDeclaringClass())));
    }

    /** Whether the calling thread has any of that code on its stack. */
    static boolean isAnyRunning(Set<CallbackCode> codes) {
        return STACK.walk(frames -> frames.map(StackFrame::getDeclaringClass)
                .anyMatch(owner -> codes.stream().anyMatch(code -> code.includes(owner))));
    }

    private boolean isMethodOf(@Nullable Object body, StackFrame frame, Class<?> target) {
        Class<?> owner = frame.getDeclaringClass();
        return owner.isInstance(body)
                && !owner.isAssignableFrom(target)
                && !owner.isAssignableFrom(type)
                && !Classes.isJdk(owner)
                && METHODS.get(owner).contains(frame.getMethodName());
    }
}
