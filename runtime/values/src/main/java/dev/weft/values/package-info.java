/**
 * Turns arguments, results, exceptions and saved state into bytes and back. The rest of the runtime uses
 * {@link dev.weft.values.Values}; {@link dev.weft.values.ValueCodec} puts the subpackages together. The bytes, and the
 * order of the subpackages, are described in docs/internals/value-format.md.
 */
package dev.weft.values;
