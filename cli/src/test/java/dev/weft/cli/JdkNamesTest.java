package dev.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.weft.jdk.JdkInternals;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

/** Keeps the JDK's private names in {@code dev.weft.jdk}, where they are checked as a process starts. */
class JdkNamesTest {
    private static final String LOOK_UP = "java/lang/Class\\.(forName|getDeclared(Field|Method|Constructor))"
            + "|java/lang/invoke/MethodHandles\\$Lookup\\.find\\w+";

    /** These look up only public names, those that a stack shows, or those of the application, of a library or of Weft. */
    private static final String MAY_LOOK_UP = """
            IdleRest JdkMethods Levels LineHooks LogContext Places PlainSubmissions ProcessPatch
            AppClasses AppLambdas Attention CallbackTypes CallSites Catalog Classes CompleterPatch ConstructorAnalysis Death DefaultArguments DefaultsStubs EditedMethods ExposedMethod FieldHandles Gateway GoneNames Guard
            GuardedThreads IdentitySites IndirectCalls Initialisers JdkMethods JdkSuperclass KnownClasses Loggers LookupSubstitutes LoopLock OwnJackson PossibleReads Program
            ProtocolClasses RefusedClasses RunningVersion ScalaEnums SerialHooks FlatGenerator SharedClasses SharedType SocketPatch Staging
            SupertypesFirst Suspensions Task TimerOwner UninterruptibleWaits WarmUp""";

    /** A name may be written without its package. */
    private static final List<String> PREFIXES =
            List.of("", "java.lang.", "java.lang.invoke.", "java.util.", "java.util.concurrent.");

    private static final List<ClassModel> PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("dev.weft").stream()
                    .filter(type -> !type.getPackageName().equals(JdkInternals.class.getPackageName()))
                    .map(JavaClass::getName)
                    .filter(name -> !name.startsWith("dev.weft.shaded."))
                    .map(JdkNamesTest::parse)
                    .toList();

    @Test
    void noOtherPackageNamesAPrivateClassOrMember() {
        assertThat(PRODUCT.stream().flatMap(type -> privateNames(type).map(name -> outerName(type) + ": " + name)))
                .isEmpty();
    }

    /** A name that is worked out would get past the test above, so each class that looks any name up is listed. */
    @Test
    void onlyTheListedClassesLookNamesUp() {
        assertThat(PRODUCT.stream().filter(JdkNamesTest::looksUp).map(JdkNamesTest::outerName))
                .containsOnly(MAY_LOOK_UP.split("\\s+"));
    }

    @Test
    void theSearchFindsAnOffender() {
        ClassModel offender = parse(Offender.class.getName());
        assertThat(looksUp(offender)).isTrue();
        assertThat(privateNames(offender))
                .containsOnly("java.util.HashMap.table", "java.util.HashMap$Node", "jdk.internal.misc.Unsafe");
    }

    interface Offender {
        static List<Object> pry() throws ReflectiveOperationException {
            return List.of(HashMap.class.getDeclaredField("table"), "HashMap$Node", "jdk/internal/misc/Unsafe");
        }
    }

    private static boolean looksUp(ClassModel type) {
        return entries(type, MethodRefEntry.class)
                .anyMatch(call -> (call.owner().asInternalName() + "." + call.name()).matches(LOOK_UP));
    }

    private static Stream<String> privateNames(ClassModel type) {
        Stream<String> classes = entries(type, StringEntry.class)
                .flatMap(text -> Stream.of(text.stringValue().replace('/', '.').split("[^\\w.$]+")))
                .flatMap(word -> PREFIXES.stream().flatMap(prefix -> jdkClass(prefix + word)))
                .filter(found -> !Modifier.isPublic(found.getModifiers())
                        || !found.getModule().isExported(found.getPackageName()))
                .map(Class::getName);
        return Stream.concat(classes, type.methods().stream().flatMap(JdkNamesTest::privateMembers));
    }

    /** Finds each literal of a JDK class whose next constant is the name of a member that is not public. */
    private static Stream<String> privateMembers(MethodModel method) {
        List<ConstantDesc> constants = method.code().stream()
                .flatMap(CodeModel::elementStream)
                .filter(ConstantInstruction.class::isInstance)
                .map(load -> ((ConstantInstruction) load).constantValue())
                .toList();
        Stream.Builder<String> found = Stream.builder();
        for (int i = 1; i < constants.size(); i++) {
            if (constants.get(i - 1) instanceof ClassDesc literal && constants.get(i) instanceof String name) {
                jdkClass(literal.packageName() + "." + literal.displayName())
                        .filter(owner -> isPrivate(owner, name))
                        .forEach(owner -> found.add(owner.getName() + "." + name));
            }
        }
        return found.build();
    }

    private static boolean isPrivate(Class<?> owner, String name) {
        List<Member> named = Stream.<Member>concat(
                        Stream.of(owner.getDeclaredFields()), Stream.of(owner.getDeclaredMethods()))
                .filter(member -> member.getName().equals(name))
                .toList();
        return !named.isEmpty() && named.stream().noneMatch(member -> Modifier.isPublic(member.getModifiers()));
    }

    private static Stream<Class<?>> jdkClass(String name) {
        String inPackage = name.substring(0, Math.max(0, name.lastIndexOf('.')));
        return ModuleLayer.boot().modules().stream()
                .filter(module -> module.getPackages().contains(inPackage))
                .flatMap(module -> Stream.ofNullable(Class.forName(module, name)));
    }

    private static <T> Stream<T> entries(ClassModel type, Class<T> kind) {
        return StreamSupport.stream(type.constantPool().spliterator(), false)
                .filter(kind::isInstance)
                .map(kind::cast);
    }

    private static String outerName(ClassModel type) {
        return type.thisClass().asSymbol().displayName().replaceAll("\\$.*", "");
    }

    private static ClassModel parse(String className) {
        try (InputStream in = JdkNamesTest.class.getResourceAsStream("/" + className.replace('.', '/') + ".class")) {
            return ClassFile.of().parse(in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
