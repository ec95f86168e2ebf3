package dev.weft.tests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a test that a busy neighbour could make late: one that judges the 200 ms of an interrupt, or any time limit under
 * load. It runs in a {@link Lane}, on cores that no other test uses.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.METHOD})
@Tag("timed")
public @interface Timed {}
