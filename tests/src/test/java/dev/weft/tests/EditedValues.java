package dev.weft.tests;

import com.carrotsearch.hppc.ObjectHashSet;
import com.google.common.collect.Multiset;
import dev.weft.RefusedError;
import dev.weft.tests.harness.NoSharedObjects;
import dev.weft.tests.harness.Programs;
import dev.weft.tests.harness.TestCluster;
import dev.weft.values.ValueCodec;
import dev.weft.values.Values;
import dev.weft.values.bytecode.CodeHashes;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;

/** The base of tests that save a state with one version of a class {@code Value}, and read it with another. */
abstract class EditedValues {
    static final String REFUSED = "refused";

    static final class Holder {
        Object held;
    }

    @TempDir
    Path folder;

    /** The message of the last refusal. */
    String refusal = "";

    Class<?> version(String members) throws Exception {
        Path classes = Programs.compile(
                Files.createTempDirectory(folder, "v"),
                "Value",
                "import java.util.*; import java.util.function.*; public class Value { " + members + " }",
                TestCluster.locationOf(ObjectHashSet.class),
                TestCluster.locationOf(Multiset.class),
                TestCluster.locationOf(kotlin.Metadata.class));
        ClassLoader loader = new URLClassLoader(
                new URL[] {classes.toUri().toURL()}, getClass().getClassLoader());
        CodeHashes.declare(loader, members);
        return loader.loadClass("Value");
    }

    static Values values(Class<?> version) {
        return new ValueCodec(version.getClassLoader(), NoSharedObjects.REFERENCES);
    }

    String read(String before, String after, String shown) throws Exception {
        return saveAndLoad(version(before).getConstructor().newInstance(), after, shown);
    }

    String saveAndLoad(Object value, String after, String shown) throws Exception {
        Class<?> edited = version(after + " public String toString() { return \"\" + " + shown + "; }");
        Holder saved = new Holder();
        saved.held = value;
        try {
            Holder loaded = new Holder();
            values(edited).load(loaded, values(value.getClass()).save(saved));
            return String.valueOf(loaded.held);
        } catch (RefusedError e) {
            refusal = e.getMessage();
            return REFUSED;
        }
    }
}
