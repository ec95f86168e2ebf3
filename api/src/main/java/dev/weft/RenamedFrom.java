package dev.weft;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Lets a class that was renamed or moved take over what was saved under its former names. It covers the classes that
 * are declared inside it. A {@link Shared} class's objects stay stored under its first name, so keep the annotation.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface RenamedFrom {
    /** The former names as {@link Class#getName} gave them, oldest first. */
    String[] value();
}
