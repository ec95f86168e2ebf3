/**
 * A short cut past the walk for small calls and states, which gives the same bytes. Start at
 * {@link dev.weft.values.flat.FlatCodec}.
 */
package dev.weft.values.flat;
