package dev.weft.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CoreTableTest {
    @Test
    void aClaimCountsForOthersWhileItIsFresh(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("cores"), "whatever stood here before it");
        try (CoreTable own = new CoreTable(file);
                CoreTable other = new CoreTable(file)) {
            own.claim(1_000, new CoreTable.Claim(3, 0.5, true));
            assertThat(own.claims(2_000)).isEmpty();
            assertThat(other.claims(2_000)).containsExactly(new CoreTable.Claim(3, 0.5, true));
            assertThat(other.claims(1_000 + CoreTable.FRESH_NANOS)).isEmpty();
            own.claim(1_000, new CoreTable.Claim(3, 0.5, false));
            assertThat(other.claims(2_000)).containsExactly(new CoreTable.Claim(3, 0.5, false));
        }
    }

    @Test
    void aLinkInPlaceOfTheFileIsNotFollowed(@TempDir Path folder) throws IOException {
        Path link = Files.createSymbolicLink(folder.resolve("cores"), folder.resolve("target"));
        assertThatThrownBy(() -> new CoreTable(link).close()).isInstanceOf(IOException.class);
        assertThat(folder.resolve("target")).doesNotExist();
    }
}
