package dev.weft.tests.operations;

import static dev.weft.tests.harness.Promises.joinAll;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.claims.Claim;
import dev.weft.claims.SharedClaim;
import dev.weft.objects.shared.CurrentThreads;
import dev.weft.tests.harness.OnCluster;
import dev.weft.thread.SavedStates;
import dev.weft.thread.ThreadRuntime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 1)
class ClaimTest {
    /** A console sweeps the claims page by page, since a day's keys do not fit its heap. */
    @Test
    void thePagesOfKeysAreSmallAndHaveEachClaimOnce() throws Exception {
        List<String> keys =
                IntStream.range(0, 1_500).mapToObj(i -> "paged-" + i).toList();
        joinAll(keys.stream()
                .map(key -> Weft.start(() -> Weft.get(SharedClaim.class, key).claim("request", "1-1")))
                .toList());
        SavedStates saved = new SavedStates((ThreadRuntime) CurrentThreads.require());

        List<List<String>> pages = IntStream.range(0, saved.pagesOfKeys())
                .mapToObj(page -> saved.keys(Claim.CLASS, page))
                .toList();
        assertThat(pages).allMatch(page -> page.size() < keys.size() / saved.shards() / 2);
        assertThat(pages.stream().flatMap(List::stream).filter(key -> key.startsWith("paged-")))
                .containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void theFirstClaimAndOutcomeStayUntilTheyExpire() {
        Claim claim = Weft.get(SharedClaim.class, "key");
        claim.claim("request", "1-1");
        claim.expire(Long.MAX_VALUE);

        assertThat(claim.claim("other", "1-2"))
                .as("a running call never expires")
                .containsExactly("request", "1-1", "");
        assertThat(claim.settle("1-2", "a loser's", 100)).isEmpty();
        claim.settle("1-1", "first", 100);
        claim.expire(100);
        assertThat(claim.settle("1-1", "second", 200)).containsExactly("request", "1-1", "first");

        claim.expire(101);
        assertThat(Weft.exists(SharedClaim.class, "key")).isFalse();
    }
}
