/**
 * Turns arguments, results, exceptions and saved state into bytes and back.
 *
 * <p>{@link dev.weft.values.GraphWriter} and {@link dev.weft.values.GraphReader} walk a graph without recursion. All
 * they know of a class is its {@link dev.weft.values.Kind}, which {@link dev.weft.values.Kinds} finds. The bytes are
 * described in docs/internals/value-format.md.
 */
package dev.weft.values;
