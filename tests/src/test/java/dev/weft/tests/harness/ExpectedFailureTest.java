package dev.weft.tests.harness;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void theNamedFailureIsASkip() {
        assertThatThrownBy(() -> runMarked(() -> {
                    throw new AssertionError("it came 3 s late");
                }))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void anyOtherFailsTheTest() {
        AssertionError other = new AssertionError(new NoClassDefFoundError("Box"));
        assertThatThrownBy(() -> runMarked(() -> {
                    throw other;
                }))
                .isInstanceOf(AssertionError.class)
                .hasCause(other);
    }

    @Test
    void soDoesAPass() {
        assertThatThrownBy(() -> runMarked(() -> {})).hasMessageContaining("did not show");
    }

    @KnownBug(value = "example", failsWith = "came .* late")
    static void runMarked(Executable test) throws Throwable {
        ExpectedFailure.run(
                ExpectedFailureTest.class
                        .getDeclaredMethod("runMarked", Executable.class)
                        .getAnnotation(KnownBug.class),
                test);
    }
}
