package dev.weft.console;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutcomesTest {
    /** As the copy of an exception whose message is made from a transient field. */
    @SuppressWarnings("serial")
    private static final class Mute extends RuntimeException {
        @Override
        public String getMessage() {
            throw new NullPointerException();
        }
    }

    @Test
    void anExceptionThatCannotGiveItsMessageWasStillThrown() {
        assertThat(Outcomes.threw(new Mute())).contains("\"state\":\"threw\"", Mute.class.getName());
    }
}
