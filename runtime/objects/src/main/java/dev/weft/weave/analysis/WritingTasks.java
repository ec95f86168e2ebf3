package dev.weft.weave.analysis;

import dev.weft.OnTimer;
import dev.weft.weave.analysis.Methods.Code;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassInfo;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the methods that hold a shared object's monitor and start a task that may change that object. Such a change is not
 * undone with the hold. This only advises, so it goes by what the class files show, and nothing safe depends on it.
 */
public final class WritingTasks {
    /** The method that has the monitor, and what one of its tasks does, as words that follow "a task that". */
    public record Finding(String method, String evidence) {}

    final Hierarchy hierarchy;
    final Methods methods;

    /** The application's own classes: those beside a shared class, and those that name one. The rest are libraries. */
    private final Set<String> own = new TreeSet<>();

    private final Map<String, List<String>> subtypes = new HashMap<>();

    /** The hierarchy must know the ancestors of the shared classes, which are among the named ones. */
    public WritingTasks(
            Hierarchy hierarchy,
            Function<String, byte @Nullable []> classes,
            Collection<String> names,
            Collection<String> shared) {
        this.hierarchy = hierarchy;
        this.methods = new Methods(hierarchy, classes);
        shared.stream().filter(hierarchy::isBesideShared).forEach(own::add);
        for (String name : names) {
            String text = new String(Objects.requireNonNull(classes.apply(name)), StandardCharsets.ISO_8859_1);
            if (hierarchy.isWoven(name)
                    && (hierarchy.isBesideShared(name) || shared.stream().anyMatch(text::contains))) {
                own.add(name);
            }
        }
    }

    public List<Finding> find() {
        List<Finding> findings = new ArrayList<>();
        for (String name : own) {
            for (Code code : methods.of(name).values()) {
                Stream.concat(heldTypes(code).stream(), heldAroundCallbacks(code))
                        .distinct()
                        .flatMap(held -> new TaskFlow(this, held).evidence(code).stream())
                        .findFirst()
                        .ifPresent(evidence -> findings.add(new Finding(title(code), evidence)));
            }
        }
        return findings;
    }

    /** A lambda of Java's goes by the name of the method that it is written in. */
    private static String title(Code code) {
        return Names.dotted(code.owner()) + "." + code.name().replaceFirst("^lambda\\$([^$]+)\\$.*", "$1");
    }

    /** The types that are held by the methods to which this one passes a function, as in {@code locked(() -> ...)}. */
    private Stream<String> heldAroundCallbacks(Code code) {
        return code.listing().elements.stream()
                .flatMap(element ->
                        element instanceof InvokeInstruction call ? Stream.of(Callee.of(call)) : Stream.empty())
                .filter(callee -> isOwn(callee.owner())
                        && IntStream.range(0, callee.operands().parameterCount())
                                .anyMatch(i -> callee.takesFunction(hierarchy, i)))
                .flatMap(callee -> methods.find(callee.owner(), callee.signature()).stream())
                .flatMap(target -> heldTypes(target).stream());
    }

    private Set<String> heldTypes(Code code) {
        Set<String> types = new TreeSet<>();
        heldThroughout(code).ifPresent(types::add);
        for (int i = 0; i < code.listing().size(); i++) {
            if (code.listing().is(i, Opcode.MONITORENTER)) {
                heldByBlock(code, i).ifPresent(types::add);
            }
        }
        return types;
    }

    /** The type of the shared object whose monitor the whole method has, if any. */
    Optional<String> heldThroughout(Code code) {
        boolean locks = code.is(ClassFile.ACC_SYNCHRONIZED) || ClassInfo.hasAnnotation(code.method(), OnTimer.class);
        return Optional.of(code.owner())
                .filter(type -> locks && !code.is(ClassFile.ACC_STATIC) && hierarchy.isShareable(type));
    }

    /** The type of what this {@code monitorenter} locks, if that may be shared. A field of type Object is a private lock. */
    Optional<String> heldByBlock(Code code, int enter) {
        ClassDesc type = Objects.requireNonNullElse(code.operands().input(enter, 0).type, ConstantDescs.CD_Object);
        boolean isPrivate = type.equals(ConstantDescs.CD_Object)
                && code.listing().at(code.operands().producer(enter, 0)) instanceof FieldInstruction;
        return !isPrivate && hierarchy.mayBeShared(type) ? Optional.of(Names.of(type)) : Optional.empty();
    }

    boolean isOwn(String type) {
        return own.contains(type);
    }

    /** The application's own classes that are of this type. */
    List<String> subtypes(String type) {
        return subtypes.computeIfAbsent(
                type,
                _ -> own.stream()
                        .filter(name -> hierarchy.isSubtype(name, type))
                        .toList());
    }
}
