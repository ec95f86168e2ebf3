package dev.weft.weave.analysis;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.net.URLClassLoader;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the code after which there may be classes that the application's loader has not woven. */
public final class ClassDefining {
    /** What reflection needs in order to do the same. */
    private static final Set<ConstantDesc> CONSTANTS =
            Set.of("defineClass", URLClassLoader.class.getName(), Names.desc(URLClassLoader.class));

    private static final Set<String> REFLECTION = Names.words(
            "java/lang/Class java/lang/reflect/Constructor java/lang/reflect/Method java/lang/invoke/MethodHandle");

    private ClassDefining() {}

    public static boolean mayBegin(Hierarchy hierarchy, @Nullable CodeElement element) {
        return switch (element) {
            case InvokeInstruction call ->
                mayBegin(hierarchy, call.owner().asInternalName(), call.name().stringValue());
            case ConstantInstruction.LoadConstantInstruction constant -> CONSTANTS.contains(constant.constantValue());
            case InvokeDynamicInstruction site ->
                site.bootstrapArgs().stream()
                        .anyMatch(argument -> argument instanceof DirectMethodHandleDesc method
                                && method.owner().isClassOrInterface()
                                && mayBegin(hierarchy, Names.of(method.owner()), method.methodName()));
            case null, default -> false;
        };
    }

    /** Whether the element's result may be a loader that no woven code has made. To use one takes a cast or reflection. */
    public static boolean mayGiveLoader(Hierarchy hierarchy, @Nullable CodeElement element) {
        return switch (element) {
            case TypeCheckInstruction cast ->
                cast.opcode() == Opcode.CHECKCAST
                        && isJdkLoader(hierarchy, cast.type().asInternalName());
            case InvokeInstruction call ->
                REFLECTION.contains(call.owner().asInternalName())
                        && Names.matches(call.name().stringValue(), "newInstance|invoke.*")
                        && call.typeSymbol().returnType().isClassOrInterface();
            case null, default -> false;
        };
    }

    private static boolean isJdkLoader(Hierarchy hierarchy, String name) {
        return name.startsWith("java/") && hierarchy.isSubtype(name, "java/lang/ClassLoader");
    }

    private static boolean mayBegin(Hierarchy hierarchy, String owner, String method) {
        return switch (method) {
            case Names.CONSTRUCTOR, "newInstance" -> isJdkLoader(hierarchy, owner);
            case "defineClass" -> true;
            case "getClassLoader" -> hierarchy.isSubtype(owner, "javax/tools/JavaFileManager");
            default ->
                (owner.equals("java/lang/ModuleLayer") && method.startsWith("defineModules"))
                        || owner.equals("java/rmi/server/RMIClassLoader")
                        || owner.startsWith("jdk/jshell/");
        };
    }
}
