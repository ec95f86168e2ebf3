package dev.weft;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks the one method of a {@link Shared} class that runs whenever an object comes into a node's heap: after its
 * constructor, and after each load of its saved state. It takes no arguments. Other threads wait for it. If it throws,
 * so does the call that needed the object, and the next call tries again.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface OnLoad {}
