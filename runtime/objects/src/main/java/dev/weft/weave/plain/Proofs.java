package dev.weft.weave.plain;

import dev.weft.objects.shared.Plainness;
import dev.weft.values.naming.AppLambdas;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.Fields;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import dev.weft.weave.plain.Verdict.Reason;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.invoke.SerializedLambda;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The proofs for the shared classes of one application. They read its class files, and load and run nothing. */
public final class Proofs {
    private final Lock lock = new ReentrantLock(true);
    private final Supplier<Program> programs;
    private final List<String> sharedClasses;
    private final Map<String, Admissions> byClass = new HashMap<>();

    /** Null until the first proof, since most processes need none. */
    private @Nullable Program program;

    /** All names are internal ones. */
    public Proofs(Supplier<Hierarchy> hierarchy, Collection<String> names, List<String> sharedClasses) {
        this.programs = () -> new Program(hierarchy.get(), names, sharedClasses);
        this.sharedClasses = sharedClasses;
    }

    private Program program() {
        if (program == null) {
            program = programs.get();
        }
        return program;
    }

    /** By name. An abstract class has no objects of its own, so it is plain if its subclasses are. */
    public List<Verdict> verdicts() {
        return locked(() -> sharedClasses.stream().sorted().map(this::verdictOf).toList());
    }

    private Verdict verdictOf(String name) {
        if (!program().is(name, ClassFile.ACC_ABSTRACT)) {
            return explained(name);
        }
        List<Reason> reasons = program().classesOf(name).stream()
                .flatMap(subclass -> explained(subclass).reasons().stream())
                .distinct()
                .toList();
        return new Verdict(Names.dotted(name), reasons);
    }

    /** Only a report needs every reason. Calls wait for the other proofs, so those end at their first. */
    private Verdict explained(String name) {
        return new Proof(program(), name, true).complete();
    }

    public Plainness of(String name) {
        return locked(() -> program().isShared(name) ? admissions(name) : Plainness.NONE);
    }

    private Admissions admissions(String name) {
        return byClass.computeIfAbsent(name, Admissions::new);
    }

    private <T> T locked(Supplier<T> code) {
        lock.lock();
        try {
            return code.get();
        } finally {
            lock.unlock();
        }
    }

    /** A class's proof, with all that has been added to it at run time. It holds for any object that has met nothing else. */
    private final class Admissions implements Plainness {
        private final String shared;
        private final Verdict verdict;
        private final List<Consumer<Proof>> additions = new ArrayList<>();
        private Proof proof;

        Admissions(String shared) {
            this.shared = shared;
            proof = new Proof(program(), shared, false);
            verdict = proof.complete();
        }

        @Override
        public boolean isPlain() {
            return verdict.isPlain();
        }

        @Override
        public boolean admits(java.lang.reflect.Method called) {
            return locked(() -> {
                Method method = program()
                        .methods(nameOf(called.getDeclaringClass()))
                        .get(called.getName() + Names.type(called).descriptorString());
                return method != null
                        && !method.is(ClassFile.ACC_STATIC)
                        && (proof.hasEntry(method) || holdsWith(next -> next.addExactEntry(method)));
            });
        }

        @Override
        public boolean admitsAccessOrder() {
            return locked(() -> proof.classes.hasAccessOrder() || holdsWith(next -> next.classes.addAccessOrder()));
        }

        @Override
        public boolean admits(Class<?> type) {
            if (Classes.isJdk(type) || type.isArray()) {
                return true; // the codec makes only those of the JDK's objects that run no code of their own accord
            }
            if (type.isHidden()) {
                SerializedLambda lambda = AppLambdas.describe(type);
                return locked(() -> admits(lambda, Fields.of(type).size()));
            }
            String name = nameOf(type);
            return locked(() -> !program().isOwn(name)
                    ? Names.isWeft(name)
                    : proof.classes.hasChecked(name) || holdsWith(next -> add(next, name)));
        }

        private void add(Proof next, String name) {
            next.classes.add(name, next.firstLine(), next.findingsOf(""));
            if (program().isEnum(name)) {
                next.classes.addImmutable(name);
            }
        }

        /** The weaver may have put a bridge before a method reference, so each of the class's lambdas that fits is added. */
        private boolean admits(SerializedLambda described, int captures) {
            List<Lambda> fitting = program().methods(described.getCapturingClass()).values().stream()
                    .flatMap(method -> method.code().instructions().stream())
                    .flatMap(instruction -> Stream.ofNullable(
                            instruction instanceof InvokeDynamicInstruction site ? Lambda.maybeOf(site) : null))
                    .filter(lambda -> lambda.face().equals(described.getFunctionalInterfaceClass())
                            && lambda.type().descriptorString().equals(described.getInstantiatedMethodType())
                            && lambda.captured().size() == captures)
                    .toList();
            List<Lambda> named = fitting.stream()
                    .filter(lambda -> lambda.body().methodName().equals(described.getImplMethodName()))
                    .toList();
            List<Lambda> lambdas = named.isEmpty() ? fitting : named;
            return !lambdas.isEmpty()
                    && lambdas.stream().allMatch(this::capturesOnlyValues)
                    && lambdas.stream()
                            .allMatch(lambda ->
                                    proof.classes.unseenOverride(lambda).isEmpty())
                    && (lambdas.stream().allMatch(proof.classes::has)
                            || holdsWith(next -> lambdas.forEach(next.classes::add)));
        }

        private boolean capturesOnlyValues(Lambda lambda) {
            return lambda.captured().stream()
                    .allMatch(type -> type.equals(Types.PRIMITIVE)
                            || (program().isImmutable(type) && !program().isShared(type)));
        }

        private boolean holdsWith(Consumer<Proof> addition) {
            Proof next = new Proof(program(), shared, false);
            additions.forEach(earlier -> earlier.accept(next));
            addition.accept(next);
            if (!next.complete().isPlain()) {
                return false;
            }
            additions.add(addition);
            proof = next;
            return true;
        }
    }

    private static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }
}
