package dev.weft.weave.rewrite;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.SimpleVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.VerificationTypeInfo;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where two paths meet, the new stack maps have the common superclass of their types. That of a class without a class file is
 * unknown, so such code casts each value to the type that the compiler's own map gave it.
 */
final class MergeSites {
    private final WovenMethod site;
    private final Map<Integer, StackMapFrameInfo> frames = new HashMap<>();

    MergeSites(WovenMethod site) {
        this.site = site;
        if (site.owner.castsAtMerges) {
            site.method
                    .code()
                    .orElseThrow()
                    .findAttribute(Attributes.stackMapTable())
                    .ifPresent(table ->
                            table.entries().forEach(frame -> frames.put(site.listing.position(frame.target()), frame)));
        }
    }

    void after(int index) {
        StackMapFrameInfo frame = frames.get(index);
        if (frame == null) {
            return;
        }
        int slot = 0;
        for (VerificationTypeInfo local : frame.locals()) {
            ClassDesc type = maybeCast(local);
            if (type != null) {
                site.code.aload(slot).checkcast(type).astore(slot);
            }
            slot += local == SimpleVerificationTypeInfo.LONG || local == SimpleVerificationTypeInfo.DOUBLE ? 2 : 1;
        }
        // What lies deeper was there before the paths parted.
        ClassDesc top = frame.stack().isEmpty() ? null : maybeCast(frame.stack().getLast());
        if (top != null) {
            site.code.checkcast(top);
        }
    }

    /** A map may name a class that the code has no access to. */
    private @Nullable ClassDesc maybeCast(VerificationTypeInfo value) {
        if (!(value instanceof ObjectVerificationTypeInfo object)
                || object.classSymbol().equals(ConstantDescs.CD_Object)) {
            return null;
        }
        ClassDesc element = object.classSymbol();
        while (element.isArray()) {
            element = element.componentType();
        }
        if (element.isPrimitive()) {
            return null;
        }
        ClassInfo info = site.owner.hierarchy.info(Names.of(element));
        return info.isMissing()
                        || info.is(ClassFile.ACC_PUBLIC)
                        || element.packageName().equals(site.owner.desc.packageName())
                ? object.classSymbol()
                : null;
    }
}
