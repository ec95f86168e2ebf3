package dev.weft.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The JVM says nothing of a compile command that matches no method. */
class CompilerOptionsTest {
    @Test
    void everyMethodThatTheyNameExists() throws Exception {
        List<MatchResult> named = Pattern.compile("dontinline,([\\w.]+)::(\\w+)")
                .matcher(Files.readString(Path.of("../conf/compiler.options")))
                .results()
                .toList();
        assertThat(named).isNotEmpty();
        for (MatchResult method : named) {
            Class<?> type = Class.forName(method.group(1), false, getClass().getClassLoader());
            assertThat(type.getDeclaredMethods()).extracting(Method::getName).contains(method.group(2));
        }
    }
}
