package dev.weft.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.weft.config.RuntimeModules;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** Holds each of the runtime's modules to its list of exports. It is here because this module depends on all the others. */
class ExportsTest {
    private static final String ROOT = "dev.weft.";
    private static final ClassLoader LOADER = ExportsTest.class.getClassLoader();

    @Test
    void otherModulesUseExactlyWhatAModuleExports() throws IOException {
        JavaClasses product = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("dev.weft");
        List<URL> lists = Collections.list(LOADER.getResources(RuntimeModules.EXPORTS));
        assertThat(lists).isNotEmpty();
        SoftAssertions softly = new SoftAssertions();
        for (URL list : lists) {
            String module = list.toString().replace(RuntimeModules.EXPORTS, "");
            Set<String> exported = read(list);
            Set<String> used = new TreeSet<>();
            for (JavaClass type : product) {
                if (moduleOf(type).equals(module) && isUsedOutside(type, module)) {
                    String whole = type.getPackageName() + ".*";
                    used.add(exported.contains(whole) ? whole : type.getName().replaceAll("\\$.*", ""));
                }
            }
            softly.assertThat(used).as("what is used of %s", list).containsExactlyInAnyOrderElementsOf(exported);
        }
        softly.assertAll();
    }

    private static boolean isUsedOutside(JavaClass type, String module) {
        return type.getDirectDependenciesToSelf().stream()
                .anyMatch(use -> !moduleOf(use.getOriginClass()).equals(module));
    }

    private static String moduleOf(JavaClass type) {
        String file = type.getName().replace('.', '/') + ".class";
        return LOADER.getResource(file).toString().replace(file, "");
    }

    /** A line has a package, and then its exported classes or a star. */
    private static Set<String> read(URL list) throws IOException {
        Set<String> names = new TreeSet<>();
        try (InputStream in = list.openStream()) {
            new String(in.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> List.of(line.split(" +")))
                    .forEach(words ->
                            words.stream().skip(1).forEach(name -> names.add(ROOT + words.getFirst() + "." + name)));
        }
        return names;
    }
}
