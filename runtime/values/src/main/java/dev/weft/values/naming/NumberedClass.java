package dev.weft.values.naming;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.Fingerprints;
import dev.weft.values.bytecode.WholeCode;
import dev.weft.values.format.TypeLayout;
import dev.weft.values.format.ValueException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * An anonymous or local class, or a class inside one. The compiler numbers these, so an edit can give a saved name to
 * another class. The origin therefore ends in marks, from the most exact to the least, and the class is found by the first
 * mark that still fits. An edited class is accepted only if no other fits the same mark, before or after.
 *
 * @param marks hashes of its {@link WholeCode}, of its instructions, of its place, and of its name without the numbers; each
 *     covers those that follow. Format 1 lacks the first
 * @param isNamedByJavac each {@code $} in its name follows a class's name. Format 1 has no marks for any other, such as Kotlin's
 */
public record NumberedClass(String name, List<String> marks, boolean isNamedByJavac) {
    private static final Pattern NUMBER = Pattern.compile("\\$\\d+");
    private static final int WHOLE = 0;
    private static final int CODE = 1;
    private static final int PLACE = 2;

    /** Empty for a class whose name the programmer chose. */
    public static String origin(Class<?> type) {
        StringBuilder origin = new StringBuilder();
        if (type.isAnonymousClass()) {
            Class<?> parent = type.getInterfaces().length > 0 ? type.getInterfaces()[0] : type.getSuperclass();
            Method method = type.getEnclosingMethod();
            origin.append(parent.getName()).append(" in ").append(method == null ? "an initialiser" : method.getName());
        }
        List<NumberedClass> family = family(type.getName(), type.getClassLoader());
        for (NumberedClass own : family) {
            for (int level = WHOLE; own.name.equals(type.getName()) && level < own.marks.size(); level++) {
                if (level <= CODE || own.isAlone(family, level)) {
                    origin.append(level > WHOLE && own.isNamedByJavac ? "\n" : "\n" + TypeLayout.LATER_MARK)
                            .append(own.marks.get(level));
                }
            }
        }
        return origin.toString();
    }

    /** An origin without its marks: an anonymous class's supertype and method. */
    public static String description(String origin) {
        return origin.split("\n", -1)[0];
    }

    /** False if the layouts are of two versions of an anonymous class, whose code differs. */
    public static boolean haveSameCode(TypeLayout one, TypeLayout other) {
        return description(one.origin()).isEmpty() || codeMark(one).equals(codeMark(other));
    }

    private static Optional<String> codeMark(TypeLayout layout) {
        return marks(layout).stream().findFirst();
    }

    private static List<String> marks(TypeLayout layout) {
        return layout.origin()
                .lines()
                .skip(1)
                .map(line -> line.replace(TypeLayout.LATER_MARK, ""))
                .toList();
    }

    /** Today's name of the saved class. Version 0.1.0 wrote no marks, which leaves only the name to go by. */
    static String find(TypeLayout saved, ClassLoader loader) {
        List<String> marks = marks(saved);
        List<NumberedClass> family =
                marks.isEmpty() ? List.of() : family(FormerNames.current(loader, saved.name()), loader);
        if (family.isEmpty()) {
            return saved.name();
        }
        for (String mark : marks) {
            List<NumberedClass> fitting = family.stream()
                    .filter(member -> member.marks.contains(mark))
                    .toList();
            if (fitting.size() == 1
                    || (fitting.size() > 1 && mark.equals(marks.getFirst()) && mayGoByNumber(fitting, marks))) {
                List<String> names = fitting.stream().map(NumberedClass::name).toList();
                return names.contains(saved.name()) ? saved.name() : names.getFirst();
            }
        }
        throw new ValueException(
                "it holds the anonymous or local class " + saved.name() + ", which is gone, or has been edited"
                        + " and could be mistaken for another. Put that class back as it was, and use named classes in state");
    }

    /** Only a class that was alone in its place has that mark. Any other that fits is then new, and may have taken its number. */
    private static boolean mayGoByNumber(List<NumberedClass> fitting, List<String> savedMarks) {
        List<String> first = fitting.getFirst().marks;
        return !savedMarks.contains(first.get(PLACE))
                || fitting.stream().allMatch(member -> member.marks.equals(first));
    }

    /** Whether renumbering could give this class's name to another that was written in the same place. */
    static boolean hasLookalike(Class<?> type) {
        List<NumberedClass> family = family(type.getName(), type.getClassLoader());
        return family.stream().anyMatch(own -> own.name.equals(type.getName()) && !own.isAlone(family, PLACE));
    }

    private boolean isAlone(List<NumberedClass> family, int level) {
        return family.stream().noneMatch(other -> other != this && other.marks.contains(marks.get(level)));
    }

    /** The classes whose names differ from this one only in their numbers. Loads none of them. */
    private static List<NumberedClass> family(String name, @Nullable ClassLoader loader) {
        List<NumberedClass> family = new ArrayList<>();
        if (loader != null && NUMBER.matcher(name).find()) {
            String internal = name.replace('.', '/');
            String outermost = internal.substring(0, internal.indexOf('$'));
            Set<String> seen = new HashSet<>();
            addFamily(outermost, true, unnumbered(internal), loader, seen, family);
            // The classes in an object of Scala's are listed by a class of their own.
            addFamily(outermost + "$", false, unnumbered(internal), loader, seen, family);
        }
        return family;
    }

    private static void addFamily(
            String name,
            boolean byJavac,
            String wanted,
            ClassLoader loader,
            Set<String> seen,
            List<NumberedClass> family) {
        ClassModel model =
                wanted.startsWith(unnumbered(name)) && seen.add(name) ? ClassFiles.maybeOf(name, loader) : null;
        if (model != null && wanted.equals(unnumbered(name))) {
            String place = wanted + place(model);
            String code = place + code(model, loader);
            List<String> marks = Stream.of(code + WholeCode.of(model, loader), code, "place " + place, "name " + wanted)
                    .map(text -> Long.toHexString(Fingerprints.hash(unnumbered(text))))
                    .toList();
            family.add(new NumberedClass(name.replace('/', '.'), marks, byJavac));
        } else if (model != null) {
            inner(model).forEach(inner -> addFamily(inner, byJavac, wanted, loader, seen, family));
            listed(model).forEach(inner -> addFamily(inner, false, wanted, loader, seen, family));
        }
    }

    /** A local class may gain and lose fields, as a named one may. */
    private static String place(ClassModel model) {
        String method = model.findAttribute(Attributes.enclosingMethod())
                .flatMap(enclosing -> enclosing.enclosingMethodName())
                .map(Object::toString)
                .orElse("");
        boolean anonymous = unnumbered(model.thisClass().asInternalName()).endsWith("$#");
        Stream<String> supertypes = Stream.concat(model.superclass().stream(), model.interfaces().stream())
                .map(type -> type.asInternalName());
        Stream<String> fields = model.fields().stream().map(field -> field.fieldName() + ":" + field.fieldType());
        return " in " + method + (anonymous ? joined(Stream.concat(supertypes, fields)) : "");
    }

    /** Leaves out constructors, which never run on a copy. A lambda counts where it is made. */
    private static String code(ClassModel model, ClassLoader loader) {
        Stream<String> methods = model.methods().stream()
                .filter(method ->
                        !ClassFiles.isConstructor(method) && !method.flags().has(AccessFlag.SYNTHETIC))
                .map(method -> method.methodName().stringValue()
                        + method.methodType()
                        + Fingerprints.exactText(ClassFiles.code(method), model));
        Stream<String> classes = Stream.concat(inner(model), switchTables(model))
                .flatMap(inner -> Stream.ofNullable(ClassFiles.maybeOf(inner, loader)))
                .map(inner -> code(inner, loader));
        return joined(Stream.concat(methods, classes));
    }

    /** For a switch on an enum, javac keeps the meaning of the keys in a class of its own. */
    private static Stream<String> switchTables(ClassModel model) {
        return StreamSupport.stream(model.constantPool().spliterator(), false)
                .flatMap(entry -> entry instanceof FieldRefEntry field
                                && field.name().stringValue().startsWith("$SwitchMap$")
                                && !field.owner().equals(model.thisClass())
                        ? Stream.of(field.owner().asInternalName())
                        : Stream.empty());
    }

    /** The classes that are declared directly in this one. */
    private static Stream<String> inner(ClassModel model) {
        String prefix = model.thisClass().asInternalName() + "$";
        return listed(model).filter(name -> name.startsWith(prefix) && name.indexOf('$', prefix.length()) < 0);
    }

    private static Stream<String> listed(ClassModel model) {
        return model.findAttribute(Attributes.innerClasses()).stream()
                .flatMap(attribute -> attribute.classes().stream())
                .map(inner -> inner.innerClass().asInternalName());
    }

    private static String joined(Stream<String> texts) {
        return texts.map(NumberedClass::unnumbered).sorted().collect(Collectors.joining("\n", "{", "}"));
    }

    private static String unnumbered(String text) {
        return NUMBER.matcher(text).replaceAll("\\$#");
    }
}
