/**
 * Reads and writes the fields of any object, the JDK's too, and makes objects without a constructor. Start at
 * {@link dev.weft.values.reflect.FieldSlot}; {@link dev.weft.jdk.JdkAccess} is what makes it possible.
 */
package dev.weft.values.reflect;
