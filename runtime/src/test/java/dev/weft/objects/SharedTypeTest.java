package dev.weft.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SharedTypeTest {
    @Test
    void aClassIsConstantOnlyIfNothingInItCanChange() throws ClassNotFoundException {
        AppCode code = AppCode.load(List.of(WovenCodeTest.scenarios()));
        try (ObjectSpace _ = new ForgetfulThreads().install(code)) {
            for (String name : List.of("Empty", "Settings", "Counter", "Heir", "Names", "Table", "Cache")) {
                SharedType type = SharedType.of(code.loader().loadClass("dev.weft.scenarios.Changing$" + name));
                assertThat(type.isConstant).as(name).isEqualTo(name.equals("Empty") || name.equals("Settings"));
            }
        }
    }
}
