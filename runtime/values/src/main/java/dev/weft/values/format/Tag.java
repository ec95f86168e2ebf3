package dev.weft.values.format;

/** The number that each value starts with. These are part of the stored format. */
public final class Tag {
    /** The first byte of a graph. */
    public static final int VERSION = 3;

    /** Its graphs are read alike. Stored hashes of constants cover this byte, so a graph that is only compared keeps it. */
    public static final int FIRST_VERSION = 1;

    static final int NULL = 0;
    static final int FALSE = 1;
    static final int TRUE = 2;
    public static final int INT = 3;
    public static final int LONG = 4;
    public static final int STRING = 5;
    public static final int SAME_STRING = 6;
    public static final int SAME_OBJECT = 7;
    public static final int NEW_TYPE = 8;

    /** Before an object: its identity hash code. */
    public static final int HASHED = 9;

    /** After a graph: a patch begins, and with it a new list of long strings. */
    public static final int PATCH = 10;

    /** In a patch: some bytes of an object's head are replaced. */
    public static final int HEAD_CHANGE = 11;

    /** In a patch: some of an object's parts are replaced. */
    public static final int PARTS_CHANGE = 12;

    /** The tags from here to {@link #HOLDS_COPIES} are not in use. */
    public static final int FIRST_RESERVED = 13;

    /** Before a callback: a list after the graph names the objects that it holds in place of originals. */
    public static final int HOLDS_COPIES = 15;

    /** The type that the graph declared first; later ones count up from here. */
    public static final int FIRST_TYPE = 16;

    /** A string of this many characters is written once in a graph, and then named by number. */
    public static final int LONG_STRING = 64;

    private Tag() {}

    /** The format of a saved state. One below {@link #VERSION} was written by an earlier release. */
    public static int versionOf(byte[] state) {
        return Byte.toUnsignedInt(state[0]);
    }

    public static boolean isReserved(int tag) {
        return tag >= FIRST_RESERVED && tag < HOLDS_COPIES;
    }

    public static boolean isKnownVersion(int version) {
        return version >= FIRST_VERSION && version <= VERSION;
    }
}
