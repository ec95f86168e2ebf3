package dev.weft.tests.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs each test method of the class inside a fresh client of one cluster, where it can use {@code Weft}, AssertJ and
 * {@link Faults}. The cluster is mended between tests.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
@ExtendWith(OnClusterExtension.class)
public @interface OnCluster {
    int nodes() default 4;

    /** For every process. */
    String[] jvmOptions() default {};

    /** One class of each library that is part of the application, and so is woven. */
    Class<?>[] libraries() default {};

    /** How long one test may take. */
    int minutes() default 4;
}
