package dev.weft.values.bytecode;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash of all that was written in one place: instructions, jumps and handlers. An edit elsewhere can give a name that the compiler
 * has numbered to other code, so such a method or class counts by its own code, wherever it is named. Part of the stored format.
 */
public final class WholeCode {
    private static final Pattern NUMBER = Pattern.compile("(\\$|(?<=lambda)-)\\d+");
    private static final Pattern NUMBERED = Pattern.compile("lambda\\$.*|.*(\\$|lambda-)\\d+(\\$adapted)?");

    /** In a descriptor: a class that is numbered or is inside one, up to the end of the last numbered name. */
    private static final Pattern LOCAL = Pattern.compile("L([^;]*\\$\\d[^;$]*)[^;]*;");

    private final ClassLoader loader;

    /** The methods and classes that are being described, each inside the one before. */
    private final Set<String> open = new HashSet<>();

    private WholeCode(ClassLoader loader) {
        this.loader = loader;
    }

    /** Whether a compiler has numbered the method or class. Those of Java, Kotlin and Scala all do that to a lambda's body. */
    public static boolean isNumbered(String name) {
        return NUMBERED.matcher(name).matches();
    }

    public static String unnumbered(String text) {
        return NUMBER.matcher(text).replaceAll("");
    }

    public static long of(MethodModel method, ClassLoader loader) {
        return Fingerprints.hash(new WholeCode(loader).describe(method));
    }

    /** Leaves out its constructors, which never run on a copy. */
    public static long of(ClassModel type, ClassLoader loader) {
        return Fingerprints.hash(new WholeCode(loader).describe(type, false));
    }

    private String once(String name, Supplier<String> description) {
        if (!open.add(name)) {
            return "again";
        }
        long hash = Fingerprints.hash(description.get());
        open.remove(name);
        return Long.toString(hash);
    }

    private String describe(ClassModel type, boolean withConstructors) {
        return once(
                type.thisClass().asInternalName(),
                () -> type.methods().stream()
                        .filter(method -> (withConstructors || !ClassFiles.isConstructor(method))
                                && !isNumbered(method.methodName().stringValue())
                                && !method.methodName().equalsString("$deserializeLambda$"))
                        .map(method -> unnumbered("" + method.methodName() + method.methodType()) + describe(method))
                        .sorted()
                        .collect(Collectors.joining("\n")));
    }

    private String describe(MethodModel method) {
        ClassModel owner = method.parent().orElseThrow();
        return once(owner.thisClass().asInternalName() + "." + method.methodName() + method.methodType(), () -> {
            StringBuilder text =
                    new StringBuilder(Jumps.of(method, loader)).append(homes(Stream.of("" + method.methodType())));
            Map<Label, Integer> places = new HashMap<>();
            int count = 0;
            for (CodeElement element : ClassFiles.code(method)) {
                if (element instanceof LabelTarget target) {
                    places.put(target.label(), count);
                } else if (element instanceof Instruction instruction) {
                    text.append(describe(instruction, owner))
                            .append(homes(typesIn(instruction)))
                            .append('\n');
                    count++;
                }
            }
            for (ExceptionCatch range : method.code().stream()
                    .flatMap(code -> code.exceptionHandlers().stream())
                    .toList()) {
                text.append(Stream.of(range.tryStart(), range.tryEnd(), range.handler())
                                .map(places::get)
                                .toList())
                        .append(range.catchType()
                                .map(type -> unnumbered(type.asInternalName()) + home(type.asInternalName()))
                                .orElse(""));
            }
            return text.toString();
        });
    }

    private String describe(Instruction instruction, ClassModel owner) {
        String plain = Fingerprints.describe(instruction, owner);
        return switch (instruction) {
            case ConstantInstruction constant when constant.constantValue() instanceof String _ -> plain;
            case FieldInstruction access -> unnumbered(plain) + access.name() + behind(access);
            case NewObjectInstruction made ->
                unnumbered(plain) + ofClass(made.className().asInternalName());
            case InvokeInstruction call ->
                unnumbered(plain) + ofMethod(call.owner().asInternalName(), "" + call.name(), "" + call.type());
            case InvokeDynamicInstruction site ->
                site.name()
                        + site.bootstrapArgs().stream()
                                .map(argument -> argument instanceof DirectMethodHandleDesc handle
                                        ? describe(handle)
                                        : unnumbered(Fingerprints.describe(argument, owner)))
                                .collect(Collectors.joining(" "));
            default -> unnumbered(plain);
        };
    }

    /** The descriptors of the types that it names. */
    private static Stream<String> typesIn(Instruction instruction) {
        return switch (instruction) {
            case FieldInstruction access -> Stream.of(descriptor(access.owner()), "" + access.type());
            case InvokeInstruction call -> Stream.of(descriptor(call.owner()), "" + call.type());
            case TypeCheckInstruction check -> Stream.of(descriptor(check.type()));
            case ConstantInstruction constant -> typesIn(constant.constantValue());
            case InvokeDynamicInstruction site -> site.bootstrapArgs().stream().flatMap(WholeCode::typesIn);
            default -> Stream.empty();
        };
    }

    private static Stream<String> typesIn(ConstantDesc constant) {
        return switch (constant) {
            case ClassDesc type -> Stream.of(type.descriptorString());
            case DirectMethodHandleDesc handle -> Stream.of(handle.owner().descriptorString());
            default -> Stream.empty();
        };
    }

    private static String descriptor(ClassEntry type) {
        return type.asSymbol().descriptorString();
    }

    /** Without their numbers, local classes of one name are told apart by the methods that declare them. */
    private String homes(Stream<String> descriptors) {
        return descriptors
                .flatMap(descriptor -> LOCAL.matcher(descriptor).results())
                .map(found -> home(found.group(1)))
                .collect(Collectors.joining());
    }

    private String home(String type) {
        return Stream.ofNullable(NUMBER.matcher(type).find() ? ClassFiles.maybeOf(type, loader) : null)
                .flatMap(model -> model.findAttribute(Attributes.enclosingMethod()).stream())
                .flatMap(enclosing -> enclosing.enclosingMethod().stream())
                .map(method -> unnumbered(" in " + method.name() + method.type()))
                .collect(Collectors.joining());
    }

    private String describe(DirectMethodHandleDesc handle) {
        String type = handle.owner().descriptorString();
        String body = ofMethod(type.substring(1, type.length() - 1), handle.methodName(), handle.lookupDescriptor());
        return unnumbered(type + handle.lookupDescriptor()) + (body.isEmpty() ? handle.methodName() : body);
    }

    /** Kotlin keeps an object that captures nothing in a static, and the meaning of the keys of a switch on an enum too. */
    private String behind(FieldInstruction access) {
        String owner = access.owner().asInternalName();
        if (access.name().stringValue().startsWith("$EnumSwitchMapping$")) {
            return describe(ClassFiles.maybeOf(owner, loader));
        }
        return access.name().equalsString("INSTANCE") ? ofClass(owner) : "";
    }

    private String ofClass(String name) {
        return describe(isNumbered(name) ? ClassFiles.maybeOf(name, loader) : null);
    }

    private String describe(@Nullable ClassModel type) {
        return type == null ? "" : describe(type, true);
    }

    private String ofMethod(String owner, String name, String descriptor) {
        return Stream.ofNullable(isNumbered(name) ? ClassFiles.maybeOf(owner, loader) : null)
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor))
                .map(this::describe)
                .collect(Collectors.joining());
    }
}
