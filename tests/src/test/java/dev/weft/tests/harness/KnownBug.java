package dev.weft.tests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test, or a program of the differential suite, that shows an open bug. It asserts the right behaviour, and is
 * expected to fail. Each such bug has a file in {@code docs/known-issues}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The name of that file, without its ending. */
    String value();

    /** A regular expression that is found in the failure's stack trace. Any other failure fails the test. */
    String failsWith();

    /** Whether the bug shows only in some runs. Otherwise a pass fails the test, so that a fix takes the mark away. */
    boolean racy() default false;
}
