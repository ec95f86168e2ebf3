package dev.weft.objects.shared;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** The weaver puts this on each method that can unwind, so that a frame from another version can be checked without running it. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface UnwindsAt {
    /** The names of its sites. */
    int[] value();
}
