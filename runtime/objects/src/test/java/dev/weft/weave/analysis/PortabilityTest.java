package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.values.bytecode.Listing;
import dev.weft.values.bytecode.Operands;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.Hierarchy;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortabilityTest {
    private static final String OWN = "dev/weft/scenarios/PortableShapes";

    /** The names of the class's methods whose rest is free, or of those whose rest is not. */
    private static List<String> methods(String type, boolean free) {
        ClassLoader loader = PortabilityTest.class.getClassLoader();
        Hierarchy hierarchy = new Hierarchy(
                name -> name.startsWith(OWN) ? Hierarchy.classFile(loader, name) : null, loader, new Ancestors(), true);
        ClassModel model = Objects.requireNonNull(hierarchy.wovenModel(OWN + "$" + type));
        return model.methods().stream()
                .filter(method -> Objects.equals(judge(hierarchy, model, method), Optional.of(free)))
                .map(method -> method.methodName().stringValue())
                .toList();
    }

    private static Optional<Boolean> judge(Hierarchy hierarchy, ClassModel model, MethodModel method) {
        CodeModel code = method.code().orElseThrow();
        Listing listing = new Listing(code);
        Operands operands = new Operands(model.thisClass().asSymbol(), method, code, listing);
        return IntStream.range(0, listing.size())
                .filter(i -> listing.at(i) instanceof InvokeInstruction call
                        && call.owner().name().equalsString(OWN + "$Far"))
                .mapToObj(call -> Portability.isRestFree(
                        hierarchy, model.thisClass().asInternalName(), method, listing, operands, call))
                .findFirst();
    }

    @Test
    void codeThatOnlyComputesIsFree() {
        assertThat(methods("Leaves", false)).isEmpty();
        assertThat(methods("Leaves", true)).hasSize(8);
    }

    @Test
    void codeThatCouldTellOneNodeFromAnotherIsNot() {
        assertThat(methods("Stays", true)).isEmpty();
        assertThat(methods("Stays", false)).hasSize(30);
    }
}
