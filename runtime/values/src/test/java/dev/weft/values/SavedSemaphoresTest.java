package dev.weft.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.values.jdk.BorrowedPermits;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** What a state says of a semaphore's permits. */
class SavedSemaphoresTest {
    /** A {@link Quay} with one fair permit taken, as the first release saved it. */
    private static final String FORMAT_1 = """
            AQEIUAUoZGV2LndlZnQudmFsdWVzLlNhdmVkU2VtYXBob3Jlc1Rlc3QkUXVheQAABGZhaXJMTfSrJgVvd2luZ0xN9KsmCXR1cm5zdGlsZUzVjwGmAAMIIAIe
            amF2YS51dGlsLmNvbmN1cnJlbnQuU2VtYXBob3JlBQECAAAAABEFAP7///8ACFkELWRldi53ZWZ0LnZhbHVlcy5TYXZlZFNlbWFwaG9yZXNUZXN0JFR1cm5z
            dGlsZQAeamF2YS51dGlsLmNvbmN1cnJlbnQuU2VtYXBob3JlCHZpc2l0b3JzSQkHAAAAAAUAAAAA
            """;

    /** The same, as 0.4.0 saved it. */
    private static final String FORMAT_2 = """
            AgEIUAUoZGV2LndlZnQudmFsdWVzLlNhdmVkU2VtYXBob3Jlc1Rlc3QkUXVheQAABGZhaXJMTfSrJgVvd2luZ0xN9KsmCXR1cm5zdGlsZUzVjwGmAAMJtK3L
            TQggAh5qYXZhLnV0aWwuY29uY3VycmVudC5TZW1hcGhvcmUFAQIAAAAACc5LdjsRBQD+////AAnM36hzCFkELWRldi53ZWZ0LnZhbHVlcy5TYXZlZFNlbWFw
            aG9yZXNUZXN0JFR1cm5zdGlsZQAeamF2YS51dGlsLmNvbmN1cnJlbnQuU2VtYXBob3JlCHZpc2l0b3JzSQkHAAAAAAUAAAAA
            """;

    private final Codecs codecs = new Codecs();

    @SuppressWarnings("serial")
    static final class Turnstile extends Semaphore {
        int visitors = 7;

        Turnstile() {
            super(5);
        }
    }

    static final class Quay {
        Semaphore fair = new Semaphore(3, true);
        Semaphore owing = new Semaphore(-2);
        Turnstile turnstile = new Turnstile();

        List<Integer> free() {
            return List.of(fair.availablePermits(), owing.availablePermits(), turnstile.availablePermits());
        }
    }

    private Quay afterAFailover(Quay quay) {
        return codecs.load(Quay.class, codecs.codec.save(quay));
    }

    @Test
    void thoseOfEarlierReleasesLoadAndAreSavedAgain() {
        for (String state : List.of(FORMAT_1, FORMAT_2)) {
            Quay old = codecs.load(Quay.class, Base64.getMimeDecoder().decode(state));
            for (Quay quay : List.of(old, afterAFailover(old))) {
                assertThat(quay.free()).containsExactly(2, -2, 5);
                assertThat(List.of(quay.fair.isFair(), quay.owing.isFair())).containsExactly(true, false);
                assertThat(quay.turnstile.visitors).isEqualTo(7);
            }
        }
    }

    @Test
    void aReleaseIsForAPermitThatWasKeptBeforeAFailoverAndThenForTheOldestLoan() {
        Quay first = new Quay();
        first.turnstile.acquireUninterruptibly();
        BorrowedPermits.of(first.turnstile).keep(1);

        Quay quay = afterAFailover(first);
        BorrowedPermits permits = BorrowedPermits.of(quay.turnstile);
        quay.turnstile.acquireUninterruptibly(3);
        List.of("oldest", "middle", "newest").forEach(call -> permits.borrow(call, 1));
        assertThat(afterAFailover(quay).turnstile.availablePermits()).isEqualTo(4);

        assertThat(permits.release(3, List.of("middle"), false)).containsOnlyKeys("oldest");
        quay.turnstile.release(3);
        assertThat(afterAFailover(quay).turnstile.availablePermits()).isEqualTo(5);
        assertThat(permits.settle("newest")).isTrue();
        assertThat(afterAFailover(quay).turnstile.availablePermits()).isEqualTo(4);
    }
}
