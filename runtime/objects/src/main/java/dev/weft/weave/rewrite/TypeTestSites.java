package dev.weft.weave.rewrite;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import org.jspecify.annotations.Nullable;

/** A collection from another object's field may come as a view, which has only interfaces. Tests for any other type look behind it. */
final class TypeTestSites {
    private TypeTestSites() {}

    static void before(WovenMethod site, @Nullable CodeElement element) {
        Hierarchy hierarchy = site.owner.hierarchy;
        if (element instanceof TypeCheckInstruction test
                && isBeyondViews(hierarchy, test.type().asSymbol())) {
            site.hook("uncovered");
        } else if (element instanceof InvokeDynamicInstruction choice
                && choice.name().equalsString("typeSwitch")
                && mayBeView(hierarchy, choice.typeSymbol().parameterType(0))
                && choice.bootstrapArgs().stream().anyMatch(label -> isBeyondViews(hierarchy, label))) {
            site.code.swap();
            site.hook("uncovered");
            site.code.swap();
        }
    }

    private static boolean mayBeView(Hierarchy hierarchy, ClassDesc type) {
        return type.equals(ConstantDescs.CD_Object)
                || (type.isClassOrInterface() && hierarchy.info(Names.of(type)).isInterface());
    }

    private static boolean isBeyondViews(Hierarchy hierarchy, ConstantDesc label) {
        if (!(label instanceof ClassDesc type) || !type.isClassOrInterface()) {
            return false;
        }
        String name = Names.of(type);
        boolean viewsHaveIt =
                name.startsWith("java/") && hierarchy.info(name).isInterface() && !name.equals("java/util/Deque");
        return !viewsHaveIt
                && (hierarchy.isSubtype(name, "java/util/Collection") || hierarchy.isSubtype(name, "java/util/Map"));
    }
}
