package dev.weft.thread.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.inspect.MethodName;
import dev.weft.thread.state.Attempt;
import org.junit.jupiter.api.Test;

class BriefCallTest {
    private final BriefCall call = new BriefCall(new MethodName("Counter", "add")) {
        @Override
        public void run(Attempt attempt) {}
    };

    @Test
    void aColdStartStopsNoAttempts() {
        call.lost(false, 16, true);
        call.lost(false, 16, true);

        assertThat(call.isWorthAnAttempt(false)).isTrue();
    }

    @Test
    void aMethodThatIsAlwaysLongIsSeldomAttempted() {
        int attempts = 0;
        for (int i = 0; i < 100_000; i++) {
            if (call.isWorthAnAttempt(false)) {
                attempts++;
                call.lost(false, 16, true);
            }
        }

        assertThat(attempts).isLessThan(20);
    }
}
