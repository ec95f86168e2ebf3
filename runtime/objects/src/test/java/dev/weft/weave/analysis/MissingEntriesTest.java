package dev.weft.weave.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.objects.ForgetfulThreads;
import dev.weft.objects.ObjectSpace;
import dev.weft.objects.WovenCodeTest;
import dev.weft.weave.AppCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Takes an entry out of each list of names that the write barrier and the marks go by, and runs the scenario {@code Changing} on that
 * copy of the runtime.
 */
public class MissingEntriesTest {
    /** An entry of a constant in that class. The constant is known by another of its words. */
    private record Entry(String inClass, String beside, String word) {}

    /** These name what is harmless, so a missing entry only costs a save or a refusal. */
    private static final List<Entry> OF_HARMLESS = List.of(
            new Entry("Use", "containsAll", "size"),
            new Entry("Use", "listIterator", "subList"),
            new Entry("Use", "nCopies", "synchronized"),
            new Entry("JdkEffects", "mappingCount", "is"),
            new Entry("JdkEffects", "nameUUIDFromBytes", "wrap"),
            new Entry("JdkEffects", "updateAAD", "put"),
            new Entry("JdkEffects", "encode decode", "digest"),
            new Entry("ReadOnlyAccess", "containsKey", "get"),
            new Entry("ReadOnlyAccess", "offerFirst", "add"),
            new Entry("PrivateLocals", "LinkedList", "ArrayList"),
            new Entry("PrivateLocals", "copyOfRange", "fill"),
            new Entry("Purity", "java/util/regex", "java/util/stream"),
            new Entry("Purity", "Thread.sleep", "System.arraycopy"),
            new Entry("JdkValues", "java.util.UUID", "java.time.Instant"),
            new Entry("JdkClass", "Unmodifiable", "Singleton"));

    /** These name what in the JDK changes an object. Only a call's own changes are also found by comparing. */
    private static final List<Entry> OF_CHANGES = List.of(
            new Entry("JdkEffects", "Hashtable", "StringJoiner"),
            new Entry("JdkEffects", "getThenReset", "setValue"),
            new Entry("JdkEffects", "forEachRemaining", "getOrDefault"),
            new Entry("JdkEffects", "random/RandomGenerator", "Appendable"),
            new Entry("Use", "misc.Unsafe", "Array"),
            new Entry("JdkEffects", ")Consumer", "Int"),
            new Entry("JdkEffects", "", "drainTo"),
            new Entry("JdkEffects$Inherited", "", "AtomicInteger"),
            new Entry("JdkEffects$Inherited", "", "AtomicLong"),
            new Entry("JdkClass", "", "java.util.Arrays$ArrayList"),
            new Entry("Purity", "StructuredTaskScope", "CompletableFuture"),
            new Entry("Purity", "setDefault", "forName"));

    @Test
    void withWholeListsNothingIsLost() throws Exception {
        assertThat(lostWithout(List.of())).isEmpty();
    }

    @Test
    void norWithoutAnEntryOfEachListOfWhatIsHarmless() throws Exception {
        assertThat(lostWithout(OF_HARMLESS)).isEmpty();
    }

    /** A stranger's change then has no woven code near it, which is a limit. A task is compared, as a call is. */
    @Test
    void aMethodsChangeIsSavedWithoutAnEntryOfEachListOfChanges() throws Exception {
        assertThat(lostWithout(OF_CHANGES))
                .containsExactlyInAnyOrderElementsOf(Stream.of(
                                "joiner",
                                "setValue",
                                "getOrDefault",
                                "builder",
                                "reflection",
                                "statistics",
                                "drainTo",
                                "inherited",
                                "asList")
                        .map(way -> "stranger " + way)
                        .toList());
    }

    @Test
    void theCensusOfTheJdksMethodsNoticesAMissingReceiver() throws Exception {
        Method hooks =
                new Pruned(OF_CHANGES).loadClass(JdkEffectsTest.class.getName()).getDeclaredMethod("hooks");
        hooks.setAccessible(true);
        @SuppressWarnings("unchecked")
        var pruned = (BiPredicate<String, String>) hooks.invoke(null);
        assertThat(new JdkEffectsTest().writersOutside(pruned))
                .contains("StringJoiner.add", "Entry.setValue", "Map.getOrDefault");
    }

    @SuppressWarnings("unchecked")
    private static Set<String> lostWithout(List<Entry> entries) throws Exception {
        Pruned runtime = new Pruned(entries);
        Object lost = runtime.loadClass(MissingEntriesTest.class.getName())
                .getMethod("runScenario")
                .invoke(null);
        assertThat(runtime.takenOut).containsExactlyInAnyOrderElementsOf(entries);
        return (Set<String>) lost;
    }

    public static Object runScenario() throws ReflectiveOperationException {
        AppCode code = AppCode.load(List.of(WovenCodeTest.scenarios()));
        try (ObjectSpace _ = new ForgetfulThreads().install(code)) {
            return code.loader()
                    .loadClass("dev.weft.scenarios.Changing")
                    .getMethod("lost")
                    .invoke(null);
        }
    }

    /** Loads Weft anew, without the entries. */
    private static final class Pruned extends ClassLoader {
        private final List<Entry> entries;
        private final Set<Entry> takenOut = new HashSet<>();

        Pruned(List<Entry> entries) {
            super(MissingEntriesTest.class.getClassLoader());
            this.entries = entries;
        }

        @Override
        protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("dev.weft.")) {
                return super.loadClass(name, resolve);
            }
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            try (InputStream file = getResourceAsStream(name.replace('.', '/') + ".class")) {
                if (file == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] bytes = file.readAllBytes();
                for (Entry entry : entries) {
                    bytes = name.endsWith("." + entry.inClass) ? without(entry, bytes) : bytes;
                }
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private byte[] without(Entry entry, byte[] bytes) {
            ClassFile files = ClassFile.of();
            return files.transformClass(files.parse(bytes), ClassTransform.transformingMethodBodies((code, element) -> {
                if (element instanceof ConstantInstruction load
                        && !without(entry, load.constantValue()).equals(load.constantValue())) {
                    takenOut.add(entry);
                    code.loadConstant(without(entry, load.constantValue()));
                } else {
                    code.with(element);
                }
            }));
        }

        /** The word gives way to one that names nothing. With no other word beside it, it is a constant of its own. */
        private static ConstantDesc without(Entry entry, ConstantDesc constant) {
            return switch (constant) {
                case ClassDesc type when type.displayName().equals(entry.word) -> ConstantDescs.CD_Void;
                case String text
                when entry.beside.isEmpty() ? text.equals(entry.word) : text.contains(entry.beside) ->
                    text.replaceFirst("(?<![\\w/.])" + Pattern.quote(entry.word) + "(?![\\w/])", "none");
                default -> constant;
            };
        }
    }
}
