package dev.weft.weave.rewrite;

import dev.weft.values.naming.Captures;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.ClassInfo.FieldInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The way from an inner object out to the shareable object around it. It is empty for a class that is inside none. */
record OuterPath(List<Link> links) {
    static final OuterPath NONE = new OuterPath(List.of());

    /** Scala's field may be private. Other classes then read it through a getter. */
    record Link(FieldInfo field, @Nullable String getter) {}

    /** The path that the code of the class {@code reader} can take from an object of the class {@code inner}. */
    static OuterPath of(Hierarchy hierarchy, ClassInfo inner, String reader) {
        return inner.fields().stream()
                .filter(field -> field.is(ClassFile.ACC_SYNTHETIC) && leadsOut(hierarchy, field))
                .sorted(Comparator.comparing(field -> !Captures.isOuterObject(field.name())))
                .map(field -> through(hierarchy, field, reader))
                .filter(path -> !path.isEmpty())
                .findFirst()
                .orElse(NONE);
    }

    /** Kotlin gives {@code this} another name in inlined code. So it does any receiver, which counts only in its own class's code. */
    private static boolean leadsOut(Hierarchy hierarchy, FieldInfo field) {
        return field.type().isClassOrInterface()
                && (Captures.isOuterObject(field.name())
                        || (Captures.isThis(field.name())
                                && isWrittenIn(field.owner(), Names.of(field.type()))
                                && hierarchy.isShareable(Names.of(field.type()))));
    }

    /** Whether the class is that type, or one that a compiler has named for it. */
    static boolean isWrittenIn(String name, String type) {
        return name.equals(type) || name.startsWith(type + "$");
    }

    private static OuterPath through(Hierarchy hierarchy, FieldInfo field, String reader) {
        String outer = Names.of(field.type());
        OuterPath rest = hierarchy.isShareable(outer) ? NONE : of(hierarchy, hierarchy.info(outer), reader);
        if (rest.isEmpty() && !hierarchy.isShareable(outer)) {
            return NONE;
        }
        boolean isHidden = field.is(ClassFile.ACC_PRIVATE) && !field.owner().equals(reader);
        String getter = isHidden ? maybeGetter(hierarchy, field) : null;
        return isHidden && getter == null
                ? NONE
                : new OuterPath(Stream.concat(Stream.of(new Link(field, getter)), rest.links.stream())
                        .toList());
    }

    private static @Nullable String maybeGetter(Hierarchy hierarchy, FieldInfo field) {
        return Stream.ofNullable(hierarchy.wovenModel(field.owner()))
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodTypeSymbol().equals(MethodTypeDesc.of(field.type())))
                .map(method -> method.methodName().stringValue())
                .filter(name -> name.endsWith(field.name()))
                .findFirst()
                .orElse(null);
    }

    boolean isEmpty() {
        return links.isEmpty();
    }

    /** Replaces the inner object on the stack with the outer one. */
    void follow(CodeBuilder code) {
        for (Link link : links) {
            ClassDesc owner = ClassDesc.ofInternalName(link.field.owner());
            if (link.getter == null) {
                code.getfield(owner, link.field.name(), link.field.type());
            } else {
                code.invokevirtual(owner, link.getter, MethodTypeDesc.of(link.field.type()));
            }
        }
    }
}
