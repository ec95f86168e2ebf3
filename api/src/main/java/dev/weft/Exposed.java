package dev.weft;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets whoever has one of the cluster's HTTP tokens call this public method of a {@link Shared} class, on any key. No other
 * method can be reached over HTTP. Arguments and the result are JSON.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Exposed {
    /** Whether a call to an object that has not been made gets 404, where it would otherwise make the object. */
    boolean mustExist() default false;
}
