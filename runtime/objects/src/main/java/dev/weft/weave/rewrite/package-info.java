/**
 * Writes the woven classes. {@link dev.weft.weave.rewrite.Weaver} takes a class and {@code MethodWeaver} a method,
 * which hands each instruction to the {@code Sites} class for its sort.
 */
package dev.weft.weave.rewrite;
