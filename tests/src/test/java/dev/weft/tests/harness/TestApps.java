package dev.weft.tests.harness;

import dev.weft.local.os.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.Utf8Entry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Makes a small application for each test class. A member weaves every shared class of its application before it serves, so
 * one with all of this module's classes takes several seconds of CPU longer to start.
 */
public final class TestApps {
    private static final Pattern CLASS_NAME = Pattern.compile("[a-z]+([./][\\w$]+)+");
    private static final Map<Class<?>, Path> MADE = new ConcurrentHashMap<>();

    private TestApps() {}

    /** A folder with the test's class, and each class of this module that it names, directly or through others. */
    public static Path of(Class<?> test) {
        return MADE.computeIfAbsent(test, _ -> {
            Path app = TestCluster.APP.resolveSibling("apps").resolve(test.getName());
            Folders.delete(app);
            try {
                copyReachable(new ArrayDeque<>(List.of(test.getName(), Invoke.class.getName())), app);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return app;
        });
    }

    private static void copyReachable(Deque<String> names, Path app) throws IOException {
        while (!names.isEmpty()) {
            String file = names.pop().replace('.', '/') + ".class";
            Path source = TestCluster.APP.resolve(file);
            Path copy = app.resolve(file);
            if (Files.exists(copy) || !Files.exists(source)) {
                continue;
            }
            Files.createDirectories(copy.getParent());
            Files.copy(source, copy);
            for (var entry : ClassFile.of().parse(source).constantPool()) {
                if (entry instanceof Utf8Entry text) {
                    CLASS_NAME.matcher(text.stringValue()).results().forEach(name -> names.push(name.group()));
                }
            }
        }
    }
}
