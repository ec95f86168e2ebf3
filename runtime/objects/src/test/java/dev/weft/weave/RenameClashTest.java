package dev.weft.weave;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.Weft;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenameClashTest {
    @TempDir
    Path dir;

    private AppLoader load(String classes) throws Exception {
        Path source = Files.writeString(dir.resolve("App.java"), "import dev.weft.*; " + classes);
        String api = Path.of(Weft.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI())
                .toString();
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-proc:none", "-cp", api, source.toString()))
                .isZero();
        return (AppLoader) AppCode.load(List.of(dir)).loader();
    }

    @Test
    void aFormerNameCannotBeUsedAgain() {
        assertThatThrownBy(() -> load("@Shared @RenamedFrom(\"Account\") class Old {} @Shared class Account {}"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("Old is @RenamedFrom Account, and there is also a class of that name");
    }

    @Test
    void twoClassesCannotHaveOneFormerName() {
        assertThatThrownBy(() -> load("@RenamedFrom(\"Line\") class In {} @RenamedFrom(\"Line\") class Out {}"))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("In", "Out", "@RenamedFrom Line");
    }

    @Test
    void aClassMayTakeItsOwnNameBack() throws Exception {
        assertThat(load("@Shared @RenamedFrom({\"Account\", \"Wallet\"}) class Account {}")
                        .storedNames())
                .containsExactly("Account");
    }
}
