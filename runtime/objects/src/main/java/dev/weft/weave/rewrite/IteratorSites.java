package dev.weft.weave.rewrite;

import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import org.jspecify.annotations.Nullable;

/** Weaves the {@code IteratorHooks}, which tell an iterator from before an undoing from a later one. */
final class IteratorSites {
    private IteratorSites() {}

    static void before(WovenMethod site, @Nullable CodeElement element) {
        if (element instanceof InvokeInstruction call
                && call.name().equalsString("next")
                && call.owner().name().equalsString("java/util/Iterator")) {
            site.code.dup();
            site.hook("takingNext");
        }
    }

    static void after(WovenMethod site, @Nullable CodeElement element) {
        if (element instanceof InvokeInstruction call
                && (call.name().equalsString("iterator") || call.name().equalsString("descendingIterator"))
                && call.type().equalsString("()Ljava/util/Iterator;")) {
            site.code.dup();
            site.hook("madeIterator");
        }
    }
}
