package dev.weft.values.object;

import dev.weft.values.bytecode.ClassFiles;
import dev.weft.values.bytecode.ConstructorAnalysis;
import dev.weft.values.bytecode.PossibleReads;
import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Primitive;
import dev.weft.values.format.TypeLayout.FieldEntry;
import dev.weft.values.reflect.Classes;
import dev.weft.values.reflect.FieldSlot;
import dev.weft.values.reflect.Fields;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.annotation.Annotation;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.reflect.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The saved fields that a body's constructor had yet to set when a call's write made it be saved. If that constructor never ends, their
 * zeros are no answers. So a method that reads one is refused until the field has a value.
 *
 * <p>The state lists them in a {@linkplain CarriedFields carried field}, which every release can read and write back.
 */
public final class UnmadeFields {
    private static final FieldEntry LIST =
            new FieldEntry("weft$unmade", Primitive.NONE, String.class.getName().hashCode(), true);

    private static final Set<Opcode> ZEROS =
            Set.of(Opcode.ACONST_NULL, Opcode.ICONST_0, Opcode.LCONST_0, Opcode.FCONST_0, Opcode.DCONST_0);

    /** For a body that was loaded with such a list: the fields by their names, and the names that each of its members reads. */
    private record Unmade(Map<String, FieldSlot> fields, Map<Member, Set<String>> reads) {}

    private static final WeakIdentityMap<Unmade> LOADED = new WeakIdentityMap<>();

    /** Need not be volatile: it is set before any other thread is given the body. */
    private static boolean any;

    private UnmadeFields() {}

    /** The body is about to be saved, and its constructor is still running. */
    public static void list(Object body, ObjectCodec codec) {
        ConstructorAnalysis constructors = new ConstructorAnalysis(body.getClass());
        String names = codec.slots().entrySet().stream()
                .filter(field -> isZero(field.getValue(), body) && isGivenAValue(field.getValue(), constructors))
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(";"));
        if (!names.isEmpty()) {
            List<FieldEntry> fields = Stream.concat(codec.layout().fields().stream(), Stream.of(LIST))
                    .sorted(Comparator.comparing(FieldEntry::name))
                    .toList();
            TypeCodec carrying = EvolvedCodec.reading(codec.layout().withFields(fields), codec, () -> false);
            codec.carried().put(body, carrying, Map.of(LIST.name(), names));
        }
    }

    /** Follows {@link #list}, once the constructor has returned. */
    public static void unlist(Object body, ObjectCodec codec) {
        codec.dropCarried(body);
        LOADED.remove(body);
    }

    private static boolean isZero(FieldSlot slot, Object body) {
        return slot.isReference() ? slot.get(body) == null : slot.bits(body) == 0;
    }

    private static boolean isGivenAValue(FieldSlot slot, ConstructorAnalysis constructors) {
        for (MethodModel constructor : constructors.assigning(slot.field())) {
            List<CodeElement> code = constructors.code(constructor);
            if (IntStream.range(1, code.size())
                    .anyMatch(at -> ClassFiles.assigns(
                                    code.get(at), slot.field().getName())
                            && !(code.get(at - 1) instanceof Instruction value && ZEROS.contains(value.opcode())))) {
                return true;
            }
        }
        return constructors.setUp(slot.field());
    }

    /** The object has been read with these carried values. */
    static void loaded(Object object, ObjectCodec codec, Map<String, @Nullable Object> carried) {
        if (carried.get(LIST.name()) instanceof String names) {
            Map<String, FieldSlot> fields = new ConcurrentHashMap<>(codec.slots());
            fields.keySet().retainAll(List.of(names.split(";")));
            LOADED.put(object, new Unmade(fields, new ConcurrentHashMap<>()));
            any = true;
            DrawnFields unsaved = DrawnFields.maybeWatcher();
            if (unsaved != null) {
                fields.values().stream()
                        .filter(slot -> isZero(slot, object))
                        .forEach(slot -> unsaved.add(object, slot));
            }
        }
    }

    /** Comes before the method runs, or the field is read. */
    public static void requireSetFor(Object body, Member member) {
        Unmade unmade = any ? LOADED.get(body) : null;
        if (unmade != null) {
            requireSet(
                    body, unmade, unmade.reads.computeIfAbsent(member, _ -> PossibleReads.of(body.getClass(), member)));
        }
    }

    /** The same for the method that has this annotation, if there is one. */
    public static void requireSetFor(Object body, Class<? extends Annotation> mark) {
        if (any && LOADED.get(body) != null) {
            Stream.<Class<?>>iterate(body.getClass(), level -> !Classes.isJdk(level), Class::getSuperclass)
                    .flatMap(level -> Stream.of(level.getDeclaredMethods()))
                    .filter(method -> method.isAnnotationPresent(mark))
                    .forEach(method -> requireSetFor(body, method));
        }
    }

    /** The same for code that may read any field. */
    public static void requireAllSet(Object body) {
        Unmade unmade = any ? LOADED.get(body) : null;
        if (unmade != null) {
            requireSet(
                    body,
                    unmade,
                    unmade.fields.values().stream()
                            .map(slot -> slot.field().getName())
                            .collect(Collectors.toSet()));
        }
    }

    private static void requireSet(Object body, Unmade unmade, Set<String> read) {
        unmade.fields.values().removeIf(slot -> !isZero(slot, body));
        for (FieldSlot slot : unmade.fields.values()) {
            if (read.contains(slot.field().getName())) {
                throw new IllegalStateException("The field " + Fields.name(slot.field()) + " has no value. Its object's"
                        + " constructor did not end, after another object had written to the new one. Delete the object to"
                        + " have it made again.");
            }
        }
    }
}
