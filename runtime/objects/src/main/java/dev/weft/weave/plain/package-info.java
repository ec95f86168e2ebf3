/**
 * Proves that a shared class is <em>plain</em>. The rules and the argument are in {@code docs/internals/proof.md}.
 *
 * <p>{@link dev.weft.weave.plain.Proof} runs each way into the class on abstract objects, and follows every call. Code that
 * it cannot follow must be listed in {@link dev.weft.weave.plain.JdkMethods}, or the class is not plain.
 */
package dev.weft.weave.plain;
