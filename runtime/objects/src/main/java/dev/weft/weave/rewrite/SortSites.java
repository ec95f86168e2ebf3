package dev.weft.weave.rewrite;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.Set;

/** The sorts of a whole list or array of objects, which {@code SortHooks} makes. */
final class SortSites {
    private static final Set<String> SORTS = Set.of(
            "java/util/List(Ljava/util/Comparator;)V",
            "java/util/ArrayList(Ljava/util/Comparator;)V",
            "java/util/Collections(Ljava/util/List;)V",
            "java/util/Collections(Ljava/util/List;Ljava/util/Comparator;)V",
            "java/util/Arrays([Ljava/lang/Object;)V",
            "java/util/Arrays([Ljava/lang/Object;Ljava/util/Comparator;)V");

    private SortSites() {}

    static boolean applies(WovenMethod site, int index, InvokeInstruction call) {
        return call.name().equalsString("sort")
                && call.opcode() != Opcode.INVOKESPECIAL
                && SORTS.contains(call.owner().asInternalName() + call.type().stringValue())
                && !site.locals.isPrivate(index, 0);
    }

    static void weave(WovenMethod site, InvokeInstruction call) {
        if (!call.type().stringValue().contains("Comparator")) {
            site.code.aconst_null();
        }
        site.hook(call.owner().name().equalsString("java/util/Arrays") ? "sortArray" : "sortList");
    }
}
