/**
 * Every private name of the JDK that Weft relies on. Other packages reach such a class, field or method only through the
 * constants here, so that {@link dev.weft.jdk.JdkInternals} can check them all as a process starts.
 * {@code JdkNamesTest} holds them to that.
 */
package dev.weft.jdk;
