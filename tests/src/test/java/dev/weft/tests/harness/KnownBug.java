package dev.weft.tests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test, or a program of the differential suite, that shows an open bug. It asserts the right behaviour, and is
 * expected to fail. The README's known issues describe each such bug.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The bug's name in the README. */
    String value();

    /** Whether the bug shows only in some runs. Otherwise a pass fails the test, so that a fix takes the mark away. */
    boolean racy() default false;
}
