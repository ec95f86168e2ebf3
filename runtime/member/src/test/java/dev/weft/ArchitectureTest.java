package dev.weft;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaFieldAccess.AccessType;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import dev.weft.config.RuntimeModules;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** Keeps the runtime in the layers that {@code docs/architecture.md} describes. */
class ArchitectureTest {
    private static final String ROOT = "dev.weft.";

    /** Bottom first. A layer is a package with those inside it, and may use only the layers before it. */
    private static final List<String> LAYERS = words("""
            jdk wire model config loop net placement membership link store replication inspect latency timers
            thread backup claims context values objects weave warmup member inprocess
            """);

    /** The same for the packages in {@code thread}. That package itself wires them together, and comes last. */
    private static final List<String> THREAD_LAYERS = words("""
            message base records jvm head change state api causality resident metrics save monitor lifecycle migration deadline
            interrupt transaction fencing submission call feed edit move tools
            """);

    private static final JavaClasses RUNTIME = new ClassFileImporter()
            .importUrls(
                    RuntimeModules.paths().stream().map(ArchitectureTest::url).toList());

    @Test
    void noPackagesFormACycle() {
        slices().matching(ROOT + "(**)").should().beFreeOfCycles().check(RUNTIME);
    }

    @Test
    void eachLayerUsesOnlyThoseBelowIt() {
        assertThat(upwardReferences(ROOT, LAYERS)).isEmpty();
    }

    @Test
    void eachPartOfTheThreadRuntimeUsesOnlyThoseBelowIt() {
        assertThat(upwardReferences(ROOT + "thread.", THREAD_LAYERS)).isEmpty();
    }

    /** The hooks of woven code set a frame's marks and read the barrier's flag directly, at every access. */
    @Test
    void theThreadRuntimesStateChangesOnlyThroughMethods() {
        Stream<String> open = RUNTIME.stream()
                .filter(type -> type.getName().startsWith(ROOT + "thread."))
                .flatMap(type -> type.getFields().stream())
                .filter(field -> field.getModifiers().contains(JavaModifier.PUBLIC)
                        && !field.getModifiers().contains(JavaModifier.FINAL))
                .map(field -> field.getOwner().getSimpleName() + "." + field.getName());
        assertThat(open).containsExactlyInAnyOrderElementsOf(words("""
                Frame.running FrameMarks.written FrameMarks.reached FrameMarks.filled FrameMarks.readOnly
                FrameMarks.read FrameMarks.hasRead FrameMarks.hasReadUnmarked FrameMarks.keepsPart FrameMarks.walked
                FrameMarks.keepsValue
                WriteBarrier.armed WriteBarrier.threshold WriteBarrier.thresholdNow
                """));
    }

    /** A field that nobody reads is dead code, or a check that a change has dropped. A sink only defeats the JIT. */
    @Test
    void everyFieldIsRead() {
        Stream<String> unread = RUNTIME.stream()
                .flatMap(type -> type.getFields().stream())
                .filter(field -> !field.getModifiers().contains(JavaModifier.FINAL)
                        && !field.getName().equals("sink"))
                .filter(field -> !field.getAccessesToSelf().isEmpty()
                        && field.getAccessesToSelf().stream()
                                .noneMatch(access -> access.getAccessType() == AccessType.GET))
                .map(JavaField::getFullName);
        assertThat(unread).isEmpty();
    }

    @Test
    void nobodyReachesThePartsThroughTheWiringsFields() {
        JavaClass wiring = RUNTIME.get(ROOT + "thread.Wiring");
        assertThat(wiring.getFieldAccessesToSelf())
                .isNotEmpty()
                .allSatisfy(access -> assertThat(access.getOriginOwner()).isEqualTo(wiring));
    }

    @Test
    void theProtocolsOfAMemberLogOnlyThroughTheLoopsLog() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "..membership.client..", "..thread..", "..replication..", "..net..", "..link..", "..inspect..")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(LoggerFactory.class)
                .check(RUNTIME);
    }

    private static List<String> upwardReferences(String parent, List<String> layers) {
        return RUNTIME.stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .filter(use -> RUNTIME.contain(use.getTargetClass().getName()))
                .filter(use -> use.getOriginClass().getName().startsWith(parent)
                        && use.getTargetClass().getName().startsWith(parent))
                .filter(use -> rank(use.getOriginClass(), parent, layers) < rank(use.getTargetClass(), parent, layers))
                .map(Dependency::getDescription)
                .toList();
    }

    private static int rank(JavaClass type, String parent, List<String> layers) {
        if ((type.getPackageName() + ".").equals(parent)) {
            return layers.size();
        }
        String layer = type.getPackageName().substring(parent.length()).split("\\.", 2)[0];
        assertThat(layers).as("the layers, for %s", type.getName()).contains(layer);
        return layers.indexOf(layer);
    }

    private static URL url(Path module) {
        try {
            return module.toUri().toURL();
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> words(String text) {
        return List.of(text.strip().split("\\s+"));
    }
}
