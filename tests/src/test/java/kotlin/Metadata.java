package kotlin;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;

/** A stand-in, by name, for the mark on each class that Kotlin compiles. */
@Retention(RetentionPolicy.RUNTIME)
public @interface Metadata {}
