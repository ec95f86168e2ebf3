package dev.weft.weave;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.weave.code.Names;
import dev.weft.weave.hierarchy.ClassPath;
import dev.weft.weave.rewrite.Weaver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real libraries have bytecode that no hand-written case has. Each class that verifies plain must verify woven. */
class LibrariesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "org.assertj.core.api.Assertions",
                "io.netty.util.Version",
                "org.slf4j.Logger",
                "net.bytebuddy.ByteBuddy"
            })
    void everyClassStillVerifies(String member) throws Exception {
        Path jar = Path.of(Class.forName(member)
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        assertThat(broken(List.of(jar))).isEmpty();
    }

    static List<String> broken(List<Path> jars) {
        ClassPath classPath = new ClassPath(jars);
        ClassLoader plain = AppLoader.plain(classPath);
        ClassLoader woven = AppLoader.weaving(classPath);
        assertThat(classPath.names()).isNotEmpty();
        List<String> broken = new ArrayList<>();
        for (String name : classPath.names()) {
            Throwable failure = link(woven, name);
            if (failure != null && link(plain, name) == null) {
                broken.add(name + ": " + failure);
            }
        }
        return broken;
    }

    /** Listing a class's methods verifies it, and runs none of its code. */
    private static Throwable link(ClassLoader loader, String name) {
        try {
            Class<?> type = Class.forName(Names.dotted(name), false, loader);
            boolean refused = Stream.of(type.getDeclaredMethods())
                    .anyMatch(method -> method.getName().equals(Weaver.REFUSAL));
            return refused ? new AssertionError("refused") : null;
        } catch (ClassNotFoundException | LinkageError e) {
            return e;
        }
    }
}
