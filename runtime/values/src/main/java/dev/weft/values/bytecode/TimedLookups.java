package dev.weft.values.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A table whose lookups read the clock may miss a key that it found at its save, with no edit. That can be told from an edit only if
 * all the code of those lookups is known. This follows that code and hashes it. Part of the stored format. Used once.
 */
public final class TimedLookups {
    static final Pattern CLOCK =
            Pattern.compile("java/lang/System\\.(currentTimeMillis|nanoTime)|java/time/\\w+\\.now");

    /** These run none of the application's code but the keys' and the table's own, which a table's checksum covers. */
    private static final Pattern PLAIN = Pattern.compile("java/lang/(Math|Integer|Long)\\..*|java/time/.*"
            + "|java/util/\\w*(Collection|List|Set|Map|Iterator)\\.(get|size|contains|containsKey|iterator|hasNext|next)"
            + "|java/(lang|util)/\\w+\\.(hashCode|equals|compareTo|requireNonNull|<init>)");

    private final List<ClassModel> chain;
    private final ClassLoader loader;
    private final Set<String> followed = new HashSet<>();
    private int hash;
    private boolean readsClock;

    private TimedLookups(Class<?> table) {
        chain = ClassFiles.chain(table);
        loader = table.getClassLoader();
    }

    /** Empty if the lookups read no clock, or may run code that cannot be named, as by a call that a subclass can override. */
    public static OptionalInt hashOf(Class<?> table) {
        TimedLookups code = new TimedLookups(table);
        boolean isKnown = code.follow(named(code.chain, "contains")) && code.follow(named(code.chain, "containsKey"));
        return isKnown && code.readsClock ? OptionalInt.of(code.hash) : OptionalInt.empty();
    }

    private static List<MethodModel> named(List<ClassModel> classes, String name) {
        return classes.stream()
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString(name))
                .toList();
    }

    /** Each of these returns whether all the code that it leads to is known. */
    private boolean follow(List<MethodModel> methods) {
        for (MethodModel method : methods) {
            String owner = method.parent().orElseThrow().thisClass().asInternalName();
            if (followed.add(owner + "." + method.methodName() + method.methodType())) {
                hash += Long.hashCode(WholeCode.of(method, loader));
                if (!ClassFiles.code(method).stream().allMatch(this::followStep)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean followStep(CodeElement step) {
        return switch (step) {
            case InvokeInstruction call -> followCall(call);
            case FieldInstruction read
            when read.opcode() == Opcode.GETSTATIC ->
                follow(named(classesOf(read.owner().asInternalName()), ConstantDescs.CLASS_INIT_NAME));
            default -> !(step instanceof InvokeDynamicInstruction);
        };
    }

    private boolean followCall(InvokeInstruction call) {
        String owner = call.owner().asInternalName();
        if (owner.startsWith("java/")) {
            boolean isClock = CLOCK.matcher(owner + "." + call.name()).matches();
            readsClock |= isClock;
            return isClock || PLAIN.matcher(owner + "." + call.name()).matches();
        }
        List<MethodModel> methods = named(classesOf(owner), call.name().stringValue()).stream()
                .filter(method -> method.methodType().equalsString(call.type().stringValue()))
                .toList();
        boolean isBound = isOwn(owner)
                || call.opcode() == Opcode.INVOKESTATIC
                || call.opcode() == Opcode.INVOKESPECIAL
                || methods.stream().allMatch(TimedLookups::cannotBeOverridden);
        return !methods.isEmpty() && isBound && follow(methods);
    }

    private static boolean cannotBeOverridden(MethodModel method) {
        return method.flags().has(AccessFlag.FINAL)
                || method.flags().has(AccessFlag.PRIVATE)
                || method.parent().orElseThrow().flags().has(AccessFlag.FINAL);
    }

    private boolean isOwn(String name) {
        return chain.stream().anyMatch(model -> model.thisClass().name().equalsString(name));
    }

    /** Those of the application's that may have a member which is named through this class. */
    private List<ClassModel> classesOf(String name) {
        if (isOwn(name)) {
            return chain;
        }
        ClassModel model = name.startsWith("java/") ? null : ClassFiles.maybeOf(name, loader);
        return model == null ? List.of() : List.of(model);
    }
}
