package dev.weft.weave.analysis;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The code of an application's methods, read from its class files for the checks that load no class. */
final class Methods {
    record Code(String owner, MethodModel method, Listing listing, Operands operands) {
        String name() {
            return method.methodName().stringValue();
        }

        /** Whether the method has any of these flags. */
        boolean is(int flags) {
            return (method.flags().flagsMask() & flags) != 0;
        }

        /**
         * Whether the instruction is in a {@code synchronized} block whose {@code monitorenter} has such an index. A compiler's
         * block has a handler that covers it, and begins just after that instruction.
         */
        boolean isInBlock(int index, IntPredicate entry) {
            return listing.catches.stream().anyMatch(range -> {
                int enter = listing.previous(listing.position(range.tryStart()));
                return listing.is(enter, Opcode.MONITORENTER)
                        && enter < index
                        && index < listing.position(range.handler())
                        && entry.test(enter);
            });
        }
    }

    private final Hierarchy hierarchy;
    private final Function<String, byte @Nullable []> classes;
    private final Map<String, Map<String, Code>> methods = new HashMap<>();

    Methods(Hierarchy hierarchy, Function<String, byte @Nullable []> classes) {
        this.hierarchy = hierarchy;
        this.classes = classes;
    }

    /** The body of the lambda or method reference that the instruction makes, if it makes one. */
    static Optional<DirectMethodHandleDesc> target(InvokeDynamicInstruction lambda) {
        return lambda.bootstrapArgs().size() > 1
                        && lambda.bootstrapArgs().get(1) instanceof DirectMethodHandleDesc target
                        && target.owner().isClassOrInterface()
                ? Optional.of(target)
                : Optional.empty();
    }

    Optional<Code> find(DirectMethodHandleDesc target) {
        return find(Names.of(target.owner()), target.methodName() + target.lookupDescriptor());
    }

    /** The woven method that the class declares or inherits. */
    Optional<Code> find(String owner, String signature) {
        var chain = hierarchy.wovenChain(owner);
        return chain.stream()
                .flatMap(info -> Optional.ofNullable(of(info.name()).get(signature)).stream())
                .findFirst()
                .or(() -> chain.stream()
                        .flatMap(info -> info.interfaces().stream())
                        .flatMap(parent -> find(parent, signature).stream())
                        .findFirst());
    }

    /** The methods with code that the class declares, by name and descriptor. */
    Map<String, Code> of(String name) {
        return methods.computeIfAbsent(name, _ -> {
            Map<String, Code> codes = new TreeMap<>();
            byte[] bytes = classes.apply(name);
            ClassModel model = bytes == null ? null : ClassFile.of().parse(bytes);
            for (MethodModel method : model == null ? List.<MethodModel>of() : model.methods()) {
                method.code().ifPresent(body -> {
                    Listing listing = new Listing(body);
                    Operands operands = new Operands(
                            method.parent().orElseThrow().thisClass().asSymbol(), method, body, listing);
                    codes.put(Polls.signature(method), new Code(name, method, listing, operands));
                });
            }
            return codes;
        });
    }
}
