package dev.weft.values;

/** The number that each value starts with. These are part of the stored format. */
final class Tag {
    /** The first byte of a graph. */
    static final int VERSION = 1;

    static final int NULL = 0;
    static final int FALSE = 1;
    static final int TRUE = 2;
    static final int INT = 3;
    static final int LONG = 4;
    static final int STRING = 5;
    static final int SAME_STRING = 6;
    static final int SAME_OBJECT = 7;
    static final int NEW_TYPE = 8;

    /** Before an object: its identity hash code. */
    static final int HASHED = 9;

    /** The type that the graph declared first; later ones count up from here. */
    static final int FIRST_TYPE = 16;

    /** A string of this many characters is written once in a graph, and then named by number. */
    static final int LONG_STRING = 64;

    private Tag() {}
}
