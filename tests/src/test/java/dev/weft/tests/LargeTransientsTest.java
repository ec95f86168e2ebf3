package dev.weft.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Shared;
import dev.weft.Weft;
import dev.weft.tests.harness.KnownBug;
import dev.weft.tests.harness.OnCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Idle objects must give way once their parts' transient fields fill the heap. */
@Tag("long")
@OnCluster(nodes = 1, jvmOptions = "-Xmx400m")
class LargeTransientsTest {
    /** With its header, such an array just needs a second region of the heap. */
    private static final int BYTES = 1 << 20;

    static final class Page {
        String title = "blank";
        transient byte[] image = {};
    }

    @Shared
    static class Document {
        private final Page page = new Page();

        synchronized int render() {
            page.image = new byte[BYTES];
            page.title = "rendered";
            return page.image.length;
        }
    }

    @Test
    @KnownBug(value = "idle-arrays-fill-the-heap", failsWith = "OutOfMemoryError")
    void moreImagesThanFitAreRenderedInTurn() {
        for (int i = 0; i < 600; i++) {
            assertThat(Weft.get(Document.class, "" + i).render()).isEqualTo(BYTES);
        }
    }
}
