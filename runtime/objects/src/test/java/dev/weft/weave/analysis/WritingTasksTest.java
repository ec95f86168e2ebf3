package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.samples.Delegating;
import dev.weft.weave.analysis.WritingTasks.Finding;
import dev.weft.weave.hierarchy.Ancestors;
import dev.weft.weave.hierarchy.Hierarchy;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WritingTasksTest {
    private static final List<Class<?>> CLASSES = List.of(Delegating.class.getNestMembers());

    private static List<String> names(Stream<Class<?>> classes) {
        return classes.map(type -> type.getName().replace('.', '/')).toList();
    }

    private static List<Finding> findings() {
        ClassLoader loader = Delegating.class.getClassLoader();
        List<String> all = names(CLASSES.stream());
        List<String> shared = names(CLASSES.stream().filter(type -> type.isAnnotationPresent(Shared.class)));
        Function<String, byte[]> classes = name -> all.contains(name) ? Hierarchy.classFile(loader, name) : null;
        Hierarchy hierarchy = new Hierarchy(classes, loader, new Ancestors(), true);
        shared.forEach(hierarchy::addAncestors);
        return new WritingTasks(hierarchy, classes, all, shared).find();
    }

    @Test
    void itNamesEachHolderWhoseTasksMayChangeTheStateAndNoOther() {
        List<String> expected = CLASSES.stream()
                .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                .filter(method -> method.getName().startsWith("by"))
                .map(method -> method.getDeclaringClass().getName() + "." + method.getName())
                .toList();
        List<Finding> findings = findings();

        assertThat(findings)
                .filteredOn(found -> !expected.contains(found.method()))
                .isEmpty();
        assertThat(findings).map(Finding::method).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void itSaysWhereTheChangeIs() {
        assertThat(findings())
                .filteredOn(found -> found.method().endsWith(".byAnElement"))
                .map(Finding::evidence)
                .singleElement()
                .asString()
                .matches("assigns price \\(Delegating\\$Leg, line \\d+\\)");
    }
}
