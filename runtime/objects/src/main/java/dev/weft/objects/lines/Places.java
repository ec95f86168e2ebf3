package dev.weft.objects.lines;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;

import java.lang.classfile.ClassFile;
import java.lang.classfile.attribute.SourceFileAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/**
 * Loggers find a line's class, method and number on the stack. So a line that was put off is logged from a stand-in for that place: a class of
 * the same name, in a loader of its own, whose one method only passes the call on.
 */
final class Places extends ClassLoader {
    private static final MethodType TYPE = MethodType.methodType(void.class, MethodHandle.class, Object[].class);

    private Places() {
        super(null);
    }

    /** Both handles take an array, and give nothing. */
    static MethodHandle calling(StackTraceElement place, MethodHandle target) {
        String method = place.getMethodName().replaceAll("[<>]", "");
        MethodTypeDesc type = TYPE.describeConstable().orElseThrow();
        byte[] bytes = ClassFile.of().build(ClassDesc.of(place.getClassName()), standIn -> {
            standIn.withFlags(ClassFile.ACC_PUBLIC);
            if (place.getFileName() != null) {
                standIn.with(SourceFileAttribute.of(place.getFileName()));
            }
            standIn.withMethodBody(method, type, ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC, code -> {
                if (place.getLineNumber() > 0) {
                    code.lineNumber(place.getLineNumber());
                }
                code.aload(0)
                        .aload(1)
                        .invokevirtual(CD_MethodHandle, "invokeExact", type.dropParameterTypes(0, 1))
                        .return_();
            });
        });
        try {
            Class<?> standIn = new Places().defineClass(place.getClassName(), bytes, 0, bytes.length);
            return MethodHandles.publicLookup()
                    .findStatic(standIn, method, TYPE)
                    .bindTo(target);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
