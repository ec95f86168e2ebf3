package dev.weft.weave.plain;

import dev.weft.weave.analysis.LineCalls;
import dev.weft.weave.code.Names;
import dev.weft.weave.plain.Effect.Gives;
import dev.weft.weave.plain.Node.Kind;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds all the code that a call may run in an abstract run. */
final class Calls {
    /** Joining text does to its operands what this does. */
    private static final Target PRINT = new Target(
            true, "java/lang/String", "valueOf", MethodTypeDesc.of(ConstantDescs.CD_String, ConstantDescs.CD_Object));

    /** A record's own {@code equals} does to its components what this does. */
    private static final Target COMPARE = new Target(
            true, "java/util/Objects", "hashCode", MethodTypeDesc.of(ConstantDescs.CD_int, ConstantDescs.CD_Object));

    private final Run run;
    private final Heap heap;
    private final Program program;

    Calls(Run run) {
        this.run = run;
        this.heap = run.heap;
        this.program = run.program;
    }

    Set<Node> invoke(Site site, Target target, List<Set<Node>> operands) {
        if (target.owner().equals("dev/weft/Weft") && target.name().equals("submit")) {
            // The task is saved, so it runs on a copy, as another object's method does.
            run.rules.send(site, operands.get(1));
            return invokeUnfollowed(site, target, List.of(operands.getFirst(), heap.values));
        }
        if (target.isStatic() || target.isConstructor()) {
            Method method =
                    isFollowed(target.owner()) ? program.find(target.owner(), target.name(), target.type()) : null;
            return method != null ? run.call(site, method, operands) : invokeUnfollowed(site, target, operands);
        }
        Set<Node> result = new LinkedHashSet<>();
        // The receivers for which the JDK's code runs, by the type that has it.
        Map<String, Set<Node>> unfollowed = new LinkedHashMap<>();
        for (Node receiver : heap.narrow(operands.getFirst(), target.owner())) {
            result.addAll(dispatch(site, target, receiver, operands, unfollowed));
        }
        unfollowed.forEach(
                (owner, receivers) -> result.addAll(invokeUnfollowed(site, target.in(owner), on(receivers, operands))));
        return result;
    }

    private boolean isFollowed(String type) {
        return program.isOwn(type) && !program.isModelled(type);
    }

    private Set<Node> dispatch(
            Site site, Target target, Node receiver, List<Set<Node>> operands, Map<String, Set<Node>> unfollowed) {
        List<Set<Node>> arguments = operands.subList(1, operands.size());
        Set<Node> result = new LinkedHashSet<>();
        for (Lambda lambda : lambdasOf(site, receiver, target.owner())) {
            if (lambda.method().equals(target.name())
                    && lambda.type().parameterCount() == arguments.size()
                    && isAbstract(lambda, target)) {
                result.addAll(invokeLambda(site, receiver, lambda, arguments));
            } else {
                result.addAll(invokeIn(site, target, lambda.face(), receiver, operands, unfollowed));
            }
        }
        for (String type : classesOf(receiver, target.owner())) {
            result.addAll(invokeIn(site, target, type, exactly(receiver, type), operands, unfollowed));
        }
        if (receiver.kind().isOpen() && program.mayBeShared(receiver.type(), target.owner())) {
            result.addAll(invokeShared(site, target, arguments));
        }
        if (mayBeTheJdks(receiver) && !isFollowed(target.owner())) {
            unfollowed
                    .computeIfAbsent(target.owner(), _ -> new LinkedHashSet<>())
                    .add(receiver);
        }
        return result;
    }

    private boolean isAbstract(Lambda lambda, Target target) {
        Method method = program.select(lambda.face(), target.name(), target.type());
        return method == null || method.is(ClassFile.ACC_ABSTRACT);
    }

    private boolean mayBeTheJdks(Node node) {
        return node.kind() != Kind.LAMBDA && !isFollowed(node.type());
    }

    /** The application's classes that the objects may have, if they also have that type. Of the shared ones, only this object's. */
    Collection<String> classesOf(Node node, String type) {
        if (!node.kind().isOpen()) {
            boolean isExact = node.kind() != Kind.LAMBDA && isFollowed(node.type());
            return isExact && program.isSubtype(node.type(), type) ? List.of(node.type()) : List.of();
        }
        Set<String> classes = new LinkedHashSet<>(run.classes.classesOf(node.type()));
        if (node.kind() == Kind.OUTSIDE && isFollowed(node.type())) {
            classes.addAll(program.classesOf(node.type()));
        } else if (node.kind() == Kind.OUTSIDE && isFollowed(type)) {
            classes.addAll(program.classesOf(type));
        }
        classes.removeIf(program::isShared);
        classes.add(heap.self.type());
        classes.removeIf(known -> !program.isSubtype(known, node.type()) || !program.isSubtype(known, type));
        return classes;
    }

    /** A call on a handle of this object runs in its frame, with nothing copied. */
    Node exactly(Node node, String type) {
        if (type.equals(heap.self.type())) {
            return heap.self;
        }
        return !node.kind().isOpen() ? node : program.isImmutable(type) ? heap.constant.as(type) : node.as(type);
    }

    /** The lambdas that the objects may be, if they also have that type. */
    List<Lambda> lambdasOf(Site site, Node node, String type) {
        if (node.kind() == Kind.LAMBDA) {
            return List.of(Objects.requireNonNull(node.place().lambda));
        }
        if (!node.kind().isOpen()) {
            return List.of();
        }
        if (node.kind() == Kind.OUTSIDE && isFollowed(type) && program.hasLambdas(type)) {
            run.rules.refuse(site, Obstacle.TAKES_CODE, Types.simple(type));
        }
        return run.classes.lambdas().stream()
                .filter(lambda ->
                        program.isSubtype(lambda.face(), node.type()) && program.isSubtype(lambda.face(), type))
                .toList();
    }

    private Set<Node> invokeIn(
            Site site,
            Target target,
            String type,
            Node receiver,
            List<Set<Node>> operands,
            Map<String, Set<Node>> unfollowed) {
        Method named = program.find(target.owner(), target.name(), target.type());
        boolean isBound = target.opcode() == Opcode.INVOKESPECIAL || (named != null && !named.isOverridable());
        Method method = isBound ? named : program.select(type, target.name(), target.type());
        if (method == null || method.is(ClassFile.ACC_ABSTRACT) || !isFollowed(method.owner)) {
            String owner = method != null && !isFollowed(method.owner)
                    ? method.owner
                    : program.jdkOwner(isBound ? target.owner() : type, target.name(), target.type());
            if (owner != null || method == null) {
                unfollowed
                        .computeIfAbsent(Objects.requireNonNullElse(owner, target.owner()), _ -> new LinkedHashSet<>())
                        .add(receiver);
            }
            return Set.of();
        }
        List<Set<Node>> narrowed = on(Set.of(receiver), operands);
        Set<Node> result = run.call(site, method, narrowed);
        // A method of another package does not override one that is private to its own.
        if (named != null
                && !named.is(ClassFile.ACC_PUBLIC | ClassFile.ACC_PROTECTED)
                && !Types.packageOf(named.owner).equals(Types.packageOf(method.owner))) {
            for (Method hidden : program.allMethods(type)) {
                if (hidden.signature().equals(named.signature()) && hidden.isOverridable()) {
                    result = Node.union(result, run.call(site, hidden, narrowed));
                }
            }
        }
        return result;
    }

    private static List<Set<Node>> on(Set<Node> receivers, List<Set<Node>> operands) {
        List<Set<Node>> replaced = new ArrayList<>(operands);
        replaced.set(0, receivers);
        return replaced;
    }

    /** A call on another shared object. That runs on copies, and is its own class's concern. */
    private Set<Node> invokeShared(Site site, Target target, List<Set<Node>> arguments) {
        Method method = program.find(target.owner(), target.name(), target.type());
        arguments.forEach(sent -> run.rules.send(site, sent));
        if (method != null) {
            run.classes.expectAll(DataClasses.resultOf(method), site.line, run.findings);
            if (program.isSubtype(heap.self.type(), target.owner())) {
                run.proof.addEntry(method);
            }
        }
        return heap.narrow(Set.of(heap.make(site.key, Kind.COPY, Names.OBJECT)), target.resultType());
    }

    /** @param holder the lambda itself, or the open node that stands for it */
    Set<Node> invokeLambda(Site site, Node holder, Lambda lambda, List<Set<Node>> arguments) {
        List<Set<Node>> operands = new ArrayList<>();
        for (int i = 0; i < lambda.captured().size(); i++) {
            operands.add(heap.narrow(
                    heap.read(site, holder, "captured " + i), lambda.captured().get(i)));
        }
        for (int i = 0; i < arguments.size(); i++) {
            operands.add(heap.narrow(arguments.get(i), Types.of(lambda.type().parameterType(i))));
        }
        Target body = Target.of(lambda.body());
        return run.callReference(site, lambda, operands, () -> {
            if (lambda.body().kind() != DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
                Set<Node> result = invoke(site, body, operands);
                return body.type().returnType().isPrimitive() ? heap.values : result;
            }
            Set<Node> made = run.create(site, body.owner());
            List<Set<Node>> withNew = new ArrayList<>(operands);
            withNew.addFirst(made);
            var _ = invoke(site, body, withNew);
            return made;
        });
    }

    private Set<Node> invokeUnfollowed(Site site, Target target, List<Set<Node>> operands) {
        Target named = target;
        if (target.isStatic() && isFollowed(target.owner())) {
            String owner = program.jdkOwner(target.owner(), target.name(), target.type());
            named = owner == null ? target : target.in(owner);
        }
        Effect effect = maybeEffect(named);
        if (effect == null) {
            boolean isMissing = program.hierarchy.info(named.owner()).isMissing();
            run.rules.refuse(site, isMissing ? Obstacle.MISSING : JdkMethods.obstacleOf(named), named.toString());
            return run.giveAway(site, operands, named.resultType());
        }
        return new JdkCall(run, site, named, effect, operands).result();
    }

    /** An application may count on the runtime's own SLF4J. */
    private @Nullable Effect maybeEffect(Target target) {
        String owner = target.owner();
        if (LineCalls.isOfLogging(owner) && !owner.startsWith("java/")) {
            String result = target.resultType();
            return Effect.logging(givesOfLogging(result));
        }
        if (LineCalls.isMeter(owner)) {
            return Effect.OUTSIDE;
        }
        return program.isOwn(owner) ? null : JdkMethods.maybeOf(owner, target.name(), target.type(), target.isStatic());
    }

    /** Log4j's {@code traceExit} and {@code throwing} give their argument back. */
    private static Gives givesOfLogging(String result) {
        if (result.endsWith("Builder")) {
            return Gives.VIEW;
        }
        if (JdkMethods.isElement(result) || JdkMethods.isThrowable(result)) {
            return Gives.ELEMENT;
        }
        return JdkMethods.isContainer(result) ? Gives.NEW : Gives.VALUE;
    }

    Set<Node> invokeDynamic(Site site, InvokeDynamicInstruction call, List<Set<Node>> operands) {
        Lambda lambda = Lambda.maybeOf(call);
        if (lambda != null) {
            return Set.of(makeLambda(site, lambda, operands));
        }
        String factory = Types.of(call.bootstrapMethod().owner());
        Set<Node> read = new LinkedHashSet<>();
        switch (factory) {
            case "java/lang/runtime/SwitchBootstraps" -> {}
            case "java/lang/invoke/StringConcatFactory" -> operands.forEach(read::addAll);
            case "java/lang/runtime/ObjectMethods" -> {
                String type = Types.of(call.typeSymbol().parameterType(0));
                for (var field : program.fields(type)) {
                    operands.forEach(records -> read.addAll(run.fields.read(site, records, type, field.name())));
                }
            }
            default -> {
                run.rules.refuse(site, Obstacle.REFLECTION, Types.simple(factory));
                return run.giveAway(site, operands, Types.of(call.typeSymbol().returnType()));
            }
        }
        var _ = invokeUnfollowed(site, call.name().equalsString("equals") ? COMPARE : PRINT, List.of(read));
        return heap.values;
    }

    /** Follows all that a hash or a sorted collection may call on these. */
    void compare(Site site, Set<Node> keys) {
        var _ = invokeUnfollowed(site, COMPARE, List.of(keys));
    }

    private Node makeLambda(Site site, Lambda lambda, List<Set<Node>> captured) {
        Node node = heap.make(site.key, Kind.LAMBDA, lambda.face());
        node.place().lambda = lambda;
        node.place().isFixed = true;
        for (int i = 0; i < captured.size(); i++) {
            heap.link(node, "captured " + i, captured.get(i));
        }
        run.classes.unseenOverride(lambda).ifPresent(method -> run.rules.refuse(site, Obstacle.OVERRIDES, method));
        return node;
    }
}
