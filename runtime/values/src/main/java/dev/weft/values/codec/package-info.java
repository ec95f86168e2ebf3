/**
 * The contract between a walk over a graph and the codec of one type, with the simplest codecs. Start at
 * {@link dev.weft.values.codec.TypeCodec}.
 */
package dev.weft.values.codec;
