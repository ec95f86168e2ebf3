package dev.weft.wire;

/** Something that writes itself: a message, or a part of one. */
@FunctionalInterface
public interface Writable {
    void write(Out out);
}
