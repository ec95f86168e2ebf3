package dev.weft.bench.load;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * A message from a driver to its dispatcher.
 *
 * @param nanos the time to act; for {@code MEET}, the delay; for {@code HURRY}, the gap between orders, or 0 to stop
 * @param threadId empty unless it is a cancel
 */
record Order(Kind kind, long planId, int quote, long nanos, String threadId) {
    enum Kind {
        ANSWER,
        MEET,
        CANCEL,
        /** The plan failed, so its order is void. */
        FORGET,
        /** The step is over, so orders are carried out ahead of their time. */
        HURRY
    }

    private static final Kind[] KINDS = Kind.values();

    void write(DataOutput out) throws IOException {
        out.writeByte(kind.ordinal());
        out.writeLong(planId);
        out.writeInt(quote);
        out.writeLong(nanos);
        out.writeUTF(threadId);
    }

    static Order read(DataInput in) throws IOException {
        return new Order(KINDS[in.readByte()], in.readLong(), in.readInt(), in.readLong(), in.readUTF());
    }
}
