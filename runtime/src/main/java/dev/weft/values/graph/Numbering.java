package dev.weft.values.graph;

import dev.weft.values.codec.TypeCodec;

/**
 * Numbers the types, objects and long strings of a graph. Each is written in full where it first occurs, and by its number
 * after that. Every method gives the number, or -1 if this is the first occurrence.
 */
public interface Numbering {
    int numberOfType(TypeCodec codec);

    int numberOfObject(Object value, TypeCodec codec);

    int numberOfString(String text);
}
