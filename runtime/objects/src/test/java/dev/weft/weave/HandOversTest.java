package dev.weft.weave;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.rewrite.Weaver;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.List;
import java.util.Set;
import java.util.Timer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RecursiveTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Weaves a call of each public method and constructor of the JDK's executors, futures, pools and threads that takes code. */
class HandOversTest {
    private static final List<Class<?>> TAKERS = List.of(
            Executor.class,
            ScheduledExecutorService.class,
            ScheduledThreadPoolExecutor.class,
            Executors.class,
            ForkJoinPool.class,
            ForkJoinTask.class,
            RecursiveTask.class,
            CompletionService.class,
            ExecutorCompletionService.class,
            CompletionStage.class,
            CompletableFuture.class,
            FutureTask.class,
            SubmissionPublisher.class,
            Thread.class,
            Thread.Builder.OfPlatform.class,
            Thread.Builder.OfVirtual.class,
            ThreadFactory.class,
            Timer.class);

    private static final Set<String> HOOKS = Set.of("task", "awaited", "queued", "threaded", "tasks");

    @Test
    void noCodeIsHandedOverWithoutAHook() {
        List<Call> calls = TAKERS.stream()
                .flatMap(owner -> Stream.concat(Stream.of(owner.getMethods()), Stream.of(owner.getConstructors()))
                        .map(callee -> new Call(owner, callee)))
                .filter(call -> call.codeParameters() > 0 && !call.runsNoTask())
                .toList();
        assertThat(calls).hasSizeGreaterThan(150);
        assertThat(calls)
                .filteredOn(call -> call.hooks() != call.codeParameters())
                .isEmpty();
    }

    private record Call(Class<?> owner, Executable callee) {
        /** These take a task back, run a handler on the calling thread, and are given a pool's own policy. */
        boolean runsNoTask() {
            return callee.getName().equals("remove")
                    || callee.getName().equals("offer")
                    || callee.getName().equals(ForkJoinPool.class.getName());
        }

        long codeParameters() {
            return Stream.of(callee.getParameters()).filter(Call::isCode).count();
        }

        /** A handler of uncaught exceptions serves all of a thread's tasks. */
        private static boolean isCode(Parameter parameter) {
            Class<?> type = parameter.getType();
            return (type.isAnnotationPresent(FunctionalInterface.class)
                            && type != Thread.UncaughtExceptionHandler.class)
                    || parameter
                            .getParameterizedType()
                            .getTypeName()
                            .matches(".*(Callable|ForkJoinTask|TimerTask|Collection).*");
        }

        long hooks() {
            byte[] caller = caller();
            Hierarchy hierarchy = new Hierarchy(
                    name -> name.equals("Caller") ? caller : null, getClass().getClassLoader(), new Ancestors(), true);
            return ClassFile.of().parse(new Weaver(hierarchy).weave(caller)).methods().stream()
                    .flatMap(method -> method.code().orElseThrow().elementStream())
                    .filter(element -> element instanceof InvokeInstruction call
                            && HOOKS.contains(call.name().stringValue()))
                    .count();
        }

        /** Its one method takes the receiver and the arguments. */
        private byte[] caller() {
            ClassDesc target = owner.describeConstable().orElseThrow();
            MethodTypeDesc type = MethodType.methodType(
                            callee instanceof Method method ? method.getReturnType() : void.class,
                            callee.getParameterTypes())
                    .describeConstable()
                    .orElseThrow();
            MethodTypeDesc own = type.insertParameterTypes(0, target).changeReturnType(ConstantDescs.CD_void);
            return ClassFile.of()
                    .build(
                            ClassDesc.of("Caller"),
                            made -> made.withMethodBody(
                                    "call", own, ClassFile.ACC_STATIC, code -> write(code, target, type)));
        }

        private void write(CodeBuilder code, ClassDesc target, MethodTypeDesc type) {
            Opcode opcode = Opcode.INVOKESTATIC;
            if (!(callee instanceof Method)) {
                opcode = Opcode.INVOKESPECIAL;
                code.new_(target).dup();
            } else if (!Modifier.isStatic(callee.getModifiers())) {
                opcode = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
                code.aload(0);
            }
            for (int i = 0; i < type.parameterCount(); i++) {
                code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i + 1));
            }
            code.invoke(
                            opcode,
                            target,
                            callee instanceof Method ? callee.getName() : ConstantDescs.INIT_NAME,
                            type,
                            owner.isInterface())
                    .return_();
        }
    }
}
