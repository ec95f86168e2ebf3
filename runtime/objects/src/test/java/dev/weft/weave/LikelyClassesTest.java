package dev.weft.weave;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LikelyClassesTest {
    @Test
    void takesThePackagesOfSharedClassesButNoOthers() {
        List<String> all = List.of("Main", "a/Dock", "a/Dock$Slot", "a/Ship", "a/b/Helper", "lib/Json");
        assertThat(LikelyClasses.of(List.of("a/Dock"), all)).containsExactly("a/Dock", "a/Dock$Slot", "a/Ship");
    }

    @Test
    void leavesOutAPackageThatWouldSlowTheStart() {
        List<String> all = new ArrayList<>(List.of("big/Dock", "Quay", "Task"));
        for (int i = 0; i < LikelyClasses.MOST_NEIGHBOURS; i++) {
            all.add("big/Other" + i);
        }
        assertThat(LikelyClasses.of(List.of("big/Dock", "Quay"), all)).containsExactly("big/Dock", "Quay", "Task");
    }
}
