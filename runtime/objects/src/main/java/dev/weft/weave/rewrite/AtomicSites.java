package dev.weft.weave.rewrite;

import dev.weft.Atomic;
import dev.weft.weave.hierarchy.ClassInfo;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Label;
import org.jspecify.annotations.Nullable;

/** Makes the body of an {@link Atomic} method an inner transaction; see {@link dev.weft.objects.hooks.AtomicHooks}. */
final class AtomicSites {
    private AtomicSites() {}

    /** Returns where the body starts, or null in any other method. */
    static @Nullable Label begin(WovenMethod site) {
        if (site.is(ClassFile.ACC_BRIDGE) || !ClassInfo.hasAnnotation(site.method, Atomic.class)) {
            return null;
        }
        site.hook("atomicBegins");
        return site.code.newBoundLabel();
    }

    static void end(WovenMethod site, @Nullable Label start) {
        if (start != null) {
            Label handler = site.code.newBoundLabel();
            site.code.dup();
            site.hook("atomicThrew");
            site.code.athrow().exceptionCatchAll(start, handler, handler);
        }
    }
}
