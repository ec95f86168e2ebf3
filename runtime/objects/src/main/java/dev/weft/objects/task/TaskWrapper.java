package dev.weft.objects.task;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.weft.spi.SharedClasses;
import dev.weft.thread.state.Frame;
import dev.weft.thread.state.Standing;
import dev.weft.thread.state.TaskGroup;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a function, and makes each call of it a {@link TaskRun}. A subclass is generated for each interface, since
 * a reflective proxy would cost a parallel stream more than most of its steps do. The names of its methods cannot clash with
 * an interface's.
 */
public abstract class TaskWrapper {
    private static final ClassDesc SELF = ClassDesc.of(TaskWrapper.class.getName());
    private static final AtomicInteger CLASSES = new AtomicInteger();
    private static final ClassValue<TaskWrapper> PROTOTYPES = new ClassValue<>() {
        @Override
        protected TaskWrapper computeValue(Class<?> type) {
            return prototype(type);
        }
    };

    protected Object task = "";
    private TaskScope scope = TaskScope.FOR_NOBODY;

    protected TaskWrapper() {}

    /** The task must have that interface, and so has the result. */
    static Object of(Class<?> type, Object task, TaskScope scope) {
        TaskWrapper wrapper = PROTOTYPES.get(type).weft$blank();
        wrapper.task = task;
        wrapper.scope = scope;
        return wrapper;
    }

    static Object unwrap(Object entry) {
        return entry instanceof TaskWrapper wrapper ? wrapper.task : entry;
    }

    protected abstract TaskWrapper weft$blank();

    /** Returns what to pass to {@link #weft$end}. */
    protected final @Nullable Object weft$begin() {
        Frame waiting = scope.waiting;
        boolean forNobody =
                scope == TaskScope.STEP_FOR_NOBODY || (scope == TaskScope.FOR_NOBODY && Standing.isForNobody());
        if (forNobody ? !TaskGroup.anyTies() : waiting != null && waiting.running == Thread.currentThread()) {
            return null;
        }
        TaskRun outer = TaskRun.current();
        return forNobody && !outer.hasTies() ? null : outer.begin(scope, task);
    }

    protected static void weft$end(@Nullable Object run) {
        if (run != null) {
            ((TaskRun) run).end(false);
        }
    }

    protected static void weft$threw(@Nullable Object run) {
        if (run != null) {
            ((TaskRun) run).end(true);
        }
    }

    @Override
    public final String toString() {
        return task.toString();
    }

    /** The class of an application's interface lies beside it, since that need not be public. */
    private static TaskWrapper prototype(Class<?> type) {
        Class<?> host = type.getClassLoader() == null ? TaskWrapper.class : type;
        ClassDesc name = ClassDesc.of(host.getName() + "$$Weft" + CLASSES.incrementAndGet());
        try {
            MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(host, MethodHandles.lookup());
            Class<?> made = lookup.defineClass(generate(name, type));
            return (TaskWrapper) made.getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw SharedClasses.rethrow(e);
        }
    }

    private static byte[] generate(ClassDesc name, Class<?> type) {
        ClassDesc face = ClassDesc.of(type.getName());
        return ClassFile.of().build(name, wrapper -> {
            wrapper.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL | ClassFile.ACC_SYNTHETIC)
                    .withSuperclass(SELF)
                    .withInterfaceSymbols(face)
                    .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code -> code.aload(0)
                                    .invokespecial(SELF, INIT_NAME, MTD_void)
                                    .return_())
                    .withMethodBody(
                            "weft$blank",
                            MethodTypeDesc.of(SELF),
                            ClassFile.ACC_PROTECTED,
                            code -> code.new_(name)
                                    .dup()
                                    .invokespecial(name, INIT_NAME, MTD_void)
                                    .areturn());
            Set<String> written = new HashSet<>(Set.of("toString()Ljava/lang/String;"));
            for (Method method : type.getMethods()) {
                MethodTypeDesc signature = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .describeConstable()
                        .orElseThrow();
                if (Modifier.isAbstract(method.getModifiers())
                        && written.add(method.getName() + signature.descriptorString())) {
                    wrapper.withMethodBody(
                            method.getName(),
                            signature,
                            ClassFile.ACC_PUBLIC,
                            code -> forward(code, name, face, method.getName(), signature));
                }
            }
        });
    }

    /** {@code run = begin(); try { return task.method(arguments); } finally { end(run); }} */
    private static void forward(CodeBuilder code, ClassDesc name, ClassDesc face, String method, MethodTypeDesc type) {
        MethodTypeDesc end = MethodTypeDesc.of(CD_void, CD_Object);
        int run = code.allocateLocal(TypeKind.REFERENCE);
        code.aload(0)
                .invokevirtual(name, "weft$begin", MethodTypeDesc.of(CD_Object))
                .astore(run);
        Label start = code.newBoundLabel();
        code.aload(0).getfield(name, "task", CD_Object).checkcast(face);
        for (int i = 0; i < type.parameterCount(); i++) {
            code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
        }
        code.invokeinterface(face, method, type);
        Label done = code.newBoundLabel();
        code.aload(run).invokestatic(name, "weft$end", end).return_(TypeKind.from(type.returnType()));
        code.exceptionCatchAll(start, done, code.newBoundLabel());
        code.aload(run).invokestatic(name, "weft$threw", end).athrow();
    }
}
