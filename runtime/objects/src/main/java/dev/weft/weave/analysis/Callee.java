package dev.weft.weave.analysis;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.regex.Pattern;

/**
 * A method that a call or a method reference names, and what {@link TaskFlow} assumes of it if it is the JDK's or a library's.
 * Its <em>operands</em> are its receiver, if it has one, and then its arguments.
 */
record Callee(Opcode opcode, String owner, String name, MethodTypeDesc type) {
    /** A library's method that is given one of these runs its functions there: Guava's, Scala's, Kotlin's and Reactor's do. */
    private static final Pattern RUNNER =
            Pattern.compile("L.*(Executor|ExecutorService|ExecutionContext|CoroutineScope|Scheduler|ThreadFactory);");

    /** Scala's traits and Kotlin's lambdas are functions, as are the JDK's two abstract classes of tasks. */
    private static final Pattern FUNCTION = Pattern.compile("""
            L(java/lang/Runnable|java/util/(TimerTask|function/\\w+|concurrent/(Callable|ForkJoinTask|Flow\\$Subscriber))|\
            (scala|kotlin/jvm/functions)/Function\\d+|.*Callback);""");

    private static final Pattern STATIC_MUTATOR =
            Pattern.compile("(add|put|remove|retain|insert|set|fill|sort|shuffle|swap|clear|write)([A-Z].*)?");

    private static final Pattern COPYING = Pattern.compile("(to[A-Z]|copy).*|clone|collect|stream|parallelStream");

    private static final Pattern WRAPPING = Pattern.compile("(as|checked|synchronized)[A-Z].*|wrap|newSetFromMap");

    static Callee of(InvokeInstruction call) {
        String owner =
                call.owner().asSymbol().isArray() ? Names.OBJECT : call.owner().asInternalName();
        return new Callee(call.opcode(), owner, call.name().stringValue(), call.typeSymbol());
    }

    static Callee of(DirectMethodHandleDesc target) {
        Opcode opcode = switch (target.kind()) {
            case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
            case VIRTUAL, INTERFACE_VIRTUAL -> Opcode.INVOKEVIRTUAL;
            default -> Opcode.INVOKESPECIAL;
        };
        return new Callee(
                opcode,
                Names.of(target.owner()),
                target.methodName(),
                MethodTypeDesc.ofDescriptor(target.lookupDescriptor()));
    }

    boolean isStatic() {
        return opcode == Opcode.INVOKESTATIC;
    }

    boolean isVirtual() {
        return !isStatic() && opcode != Opcode.INVOKESPECIAL;
    }

    boolean constructs() {
        return name.equals(Names.CONSTRUCTOR);
    }

    String signature() {
        return name + type.descriptorString();
    }

    MethodTypeDesc operands() {
        return isStatic() ? type : type.insertParameterTypes(0, ClassDesc.ofInternalName(owner));
    }

    /** Whether its result is something that an operand holds, as with any generic getter. */
    boolean givesElement() {
        return type.returnType().equals(ConstantDescs.CD_Object) && !givesCopy();
    }

    /** Whether its result is surely no view of its receiver. */
    boolean givesCopy() {
        return COPYING.matcher(name).matches();
    }

    /** Whether it is a static method whose result is a view of its first argument. */
    boolean wraps() {
        return isStatic() && type.parameterCount() > 0 && WRAPPING.matcher(name).matches();
    }

    /** Whether that operand supplies the container that a stream will fill. */
    boolean suppliesContainer(int operand) {
        return JdkEffects.fillsSupplied(owner, type)
                && !name.equals("generate")
                && operands().parameterType(operand).descriptorString().equals("Ljava/util/function/Supplier;");
    }

    boolean changes(Hierarchy hierarchy, int operand) {
        boolean isLibrarys = hierarchy.isWoven(owner);
        if (!isStatic() && operand == 0) {
            return (isLibrarys || JdkEffects.isChangeable(owner)) && JdkEffects.changesReceiver(name);
        }
        return isLibrarys
                ? operand == 0 && STATIC_MUTATOR.matcher(name).matches()
                : JdkEffects.changesArgument(owner, name, type, isStatic() ? operand : operand - 1);
    }

    /** Whether it is the method of a function, whose code the receiver decides. */
    boolean runsFunction(Hierarchy hierarchy) {
        return (hierarchy.isWoven(owner) || FUNCTION.matcher("L" + owner + ";").matches())
                && hierarchy.isFunction(owner, name);
    }

    /** Whether that operand is an argument that the method may run. */
    boolean takesFunction(Hierarchy hierarchy, int operand) {
        ClassDesc parameter = operands().parameterType(operand);
        if ((operand == 0 && !isStatic()) || !parameter.isClassOrInterface() || isRunner(parameter)) {
            return false;
        }
        String face = Names.of(parameter);
        return FUNCTION.matcher(parameter.descriptorString()).matches()
                || (hierarchy.isWoven(face)
                        && hierarchy.info(face).abstractMethods().stream()
                                .anyMatch(it -> hierarchy.isFunction(face, it)));
    }

    /** Whether another thread may run that operand, or the tasks in it. */
    boolean handsOver(Hierarchy hierarchy, int operand) {
        if (HandOvers.spawns(hierarchy, owner, name, type)) {
            ClassDesc parameter = operands().parameterType(operand);
            return type.parameterCount() == 0
                    || parameter.isArray()
                    || parameter.equals(ConstantDescs.CD_Collection)
                    || takesFunction(hierarchy, operand);
        }
        return takesFunction(hierarchy, operand)
                && (HandOvers.takesTask(hierarchy, owner, name, type)
                        || owner.startsWith("kotlin/concurrent/")
                        || operands().parameterList().stream().anyMatch(Callee::isRunner));
    }

    private static boolean isRunner(ClassDesc type) {
        return RUNNER.matcher(type.descriptorString()).matches();
    }
}
