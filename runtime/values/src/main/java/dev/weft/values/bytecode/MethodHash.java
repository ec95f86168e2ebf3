package dev.weft.values.bytecode;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells whether a method has been edited. It looks at no other class, and neither lines nor the method's place in its class count. */
public final class MethodHash {
    private MethodHash() {}

    /** Of a method as it was compiled. */
    public static long of(MethodModel method) {
        List<CodeElement> code = ClassFiles.code(method);
        Map<Label, Integer> places = new HashMap<>();
        int count = 0;
        for (CodeElement element : code) {
            if (element instanceof LabelTarget target) {
                places.put(target.label(), count);
            } else {
                count++;
            }
        }
        StringBuilder text = new StringBuilder()
                .append(method.flags().flagsMask())
                .append(Fingerprints.exactText(code, method.parent().orElseThrow()))
                .append(Jumps.of(method, ClassLoader.getPlatformClassLoader()));
        for (ExceptionCatch range : method.code().stream()
                .flatMap(body -> body.exceptionHandlers().stream())
                .toList()) {
            text.append(Stream.of(range.tryStart(), range.tryEnd(), range.handler())
                            .map(places::get)
                            .toList())
                    .append(range.catchType().map(ClassEntry::asInternalName).orElse(""));
        }
        return Fingerprints.hash(text.toString());
    }
}
