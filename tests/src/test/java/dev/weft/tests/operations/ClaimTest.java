package dev.weft.tests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.Weft;
import dev.weft.claims.Claim;
import dev.weft.claims.SharedClaim;
import dev.weft.tests.harness.OnCluster;
import org.junit.jupiter.api.Test;

@OnCluster(nodes = 1)
class ClaimTest {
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
