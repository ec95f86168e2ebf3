package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Whether a class hashes and compares with no effect, and alike at any time. Its code for that, and the application's code that this
 * names, must take no monitor and assign no field. Nor may it read a clock, a random number, or a static that can change.
 */
public final class QuietAnswers {
    private static final Set<Opcode> EFFECTS = Set.of(Opcode.PUTFIELD, Opcode.PUTSTATIC, Opcode.MONITORENTER);

    private static final Pattern CHANCE =
            Pattern.compile("java/.*(Random\\w*\\.\\w+|\\.random\\w*)|java/time/(Clock|InstantSource)\\.\\w+");

    private static final Pattern CONTAINER = Pattern.compile("Ljava/util/.*(Map|Set|List|Collection|Atomic\\w+);");

    /** The interfaces of the lambdas that an order is built from. */
    private static final Pattern ORDER = Pattern.compile("Ljava/util/(Comparator|function/(To\\w+)?Function);");

    private final List<ClassModel> chain;
    private final ClassLoader loader;
    private final Set<String> followed = new HashSet<>();
    private final ArrayDeque<MethodModel> due = new ArrayDeque<>();

    private QuietAnswers(Class<?> type) {
        chain = ClassFiles.chain(type);
        loader = type.getClassLoader();
    }

    /** A lambda has no class file, so all those count that its class could have built an order from. */
    public static boolean areGivenBy(Class<?> type) {
        QuietAnswers code = new QuietAnswers(type);
        if (type.isHidden() && code.loader != null) {
            code.followOrdersOf(ClassFiles.internalName(type).split("\\$\\$", -1)[0]);
        }
        Stream.of("hashCode", "compareTo", "compare").forEach(name -> code.follow(ClassFiles.internalName(type), name));
        return code.areQuiet();
    }

    private boolean areQuiet() {
        for (MethodModel method; (method = due.poll()) != null; ) {
            if (method.flags().has(AccessFlag.SYNCHRONIZED)
                    || !ClassFiles.code(method).stream().allMatch(this::followStep)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the step itself is quiet. */
    private boolean followStep(CodeElement element) {
        if (element instanceof InvokeInstruction call) {
            String name = call.owner().asInternalName() + "." + call.name();
            follow(call.owner().asInternalName(), call.name().stringValue());
            return !TimedLookups.CLOCK.matcher(name).matches()
                    && !CHANCE.matcher(name).matches();
        }
        if (element instanceof FieldInstruction read && read.opcode() == Opcode.GETSTATIC) {
            if (ORDER.matcher(read.type()).matches()) {
                followOrdersOf(read.owner().asInternalName());
            }
            return !CONTAINER.matcher(read.type()).matches()
                    && classesOf(read.owner().asInternalName())
                            .flatMap(model -> model.fields().stream())
                            .filter(field ->
                                    field.fieldName().equalsString(read.name().stringValue()))
                            .allMatch(field -> field.flags().has(AccessFlag.FINAL));
        }
        return !(element instanceof Instruction step && EFFECTS.contains(step.opcode()));
    }

    private void followOrdersOf(String owner) {
        classesOf(owner)
                .flatMap(model -> model.methods().stream())
                .flatMap(method -> ClassFiles.code(method).stream())
                .forEach(element -> {
                    if (element instanceof InvokeDynamicInstruction site
                            && ORDER.matcher(site.typeSymbol().returnType().descriptorString())
                                    .matches()
                            && site.bootstrapArgs().size() > 1
                            && site.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc body) {
                        follow(internalName(body.owner()), body.methodName());
                    }
                });
    }

    private static String internalName(ClassDesc type) {
        String descriptor = type.descriptorString();
        return descriptor.substring(1, descriptor.length() - 1);
    }

    private void follow(String owner, String name) {
        if (followed.add(owner + "." + name)) {
            classesOf(owner)
                    .flatMap(model -> model.methods().stream())
                    .filter(method -> method.methodName().equalsString(name) && !ClassFiles.isConstructor(method))
                    .forEach(due::add);
        }
    }

    /** Those of the application's that may have a member which is named through this class. */
    private Stream<ClassModel> classesOf(String name) {
        if (chain.stream().anyMatch(model -> model.thisClass().name().equalsString(name))) {
            return chain.stream();
        }
        return Stream.ofNullable(loader == null || name.startsWith("java/") ? null : ClassFiles.maybeOf(name, loader));
    }
}
