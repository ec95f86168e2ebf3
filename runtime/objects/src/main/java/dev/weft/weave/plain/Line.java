package dev.weft.weave.plain;

/** A place in the source. */
record Line(String file, int number) {}
