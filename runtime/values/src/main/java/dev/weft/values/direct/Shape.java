package dev.weft.values.direct;

import dev.weft.values.codec.TypeCodec;
import dev.weft.values.format.Tag;
import dev.weft.values.reflect.RawMemory;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** Writes and reads the values of one type by recursion. All that the general walk asks about the type has been decided beforehand. */
abstract class Shape {

    /** How many graphs that begin with such a value are left to the general walk, after one has needed that. */
    private static final int REST = 64;

    final TypeCodec codec;
    final boolean hasIdentity;

    /** The tag and the description that declare the type in a graph. */
    final byte[] declaration;

    /** Its codec's. An enum's constants may have classes, and so shapes, of their own, and yet are of one type. */
    final long id;

    // Threads race on these, which only changes who takes the short cut.
    private int writesToSkip;
    private int readsToSkip;

    Shape(TypeCodec codec) {
        this.codec = codec;
        this.id = codec.id();
        this.hasIdentity = codec.hasIdentity();
        this.declaration = new Out().u8(Tag.NEW_TYPE).bytes(codec.descriptor()).toBytes();
    }

    /** Writes all that follows the value's type. The value is of exactly the class that this shape was made for. */
    abstract void write(Object value, DirectWriter writer);

    /** Reads all that follows the value's type. {@code hash} is its identity hash code, or 0. */
    abstract Object read(DirectReader reader, int hash);

    /** Passes over the type's declaration, if that is next. */
    final boolean skipDeclaration(In in) {
        boolean found =
                in.remaining() >= declaration.length && RawMemory.matches(in.array(), in.position(), declaration);
        in.skip(found ? declaration.length : 0);
        return found;
    }

    final void writeFailed() {
        writesToSkip = REST;
    }

    final boolean skipsWrite() {
        return writesToSkip > 0 && writesToSkip-- > 0;
    }

    final void readFailed() {
        readsToSkip = REST;
    }

    final boolean skipsRead() {
        return readsToSkip > 0 && readsToSkip-- > 0;
    }
}
