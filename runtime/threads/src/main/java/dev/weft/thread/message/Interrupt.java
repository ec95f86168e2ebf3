package dev.weft.thread.message;

import dev.weft.model.ThreadId;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** One copy of an interrupt, with its sender's unsaved records. A sender's numbers rise. */
public record Interrupt(ThreadId thread, long sender, long number, byte[] records, Leg leg, Kind kind)
        implements Message {
    public static final int TAG = 2;

    private static final int SENDER_BITS = 61;

    /** Why the receiver gets it; see {@code Interrupts}. The order is part of the wire format. */
    public enum Leg {
        TO_TRACKER,
        TO_ORIGIN,
        /** The head was last known to be with the receiver. */
        TO_HEAD,
        /** It follows the thread's calls. */
        TO_CHAIN,
        /** To the tracker again, which is to answer with a {@link Redirect}. */
        SEARCH,
        /** From the sender to the member that the tracker has named, which is to say if it lacks the head. */
        TO_NAMED,
        TO_ALL
    }

    /** The order is part of the wire format. */
    public enum Kind {
        INTERRUPT,
        CANCEL,
        CANCEL_AS_CHILD
    }

    public Interrupt(ThreadId thread, long sender, long number, byte[] records, Leg leg) {
        this(thread, sender, number, records, leg, Kind.INTERRUPT);
    }

    /** Names the sender and the kind. Only within one series may a later interrupt stand for an earlier one. */
    public long series() {
        return sender | ((long) kind.ordinal() << SENDER_BITS);
    }

    public static long senderOf(long series) {
        return series & ((1L << SENDER_BITS) - 1);
    }

    public static Kind kindOf(long series) {
        return Kind.values()[(int) (series >>> SENDER_BITS)];
    }

    public Interrupt on(Leg next) {
        return new Interrupt(thread, sender, number, records, next, kind);
    }

    public boolean hasRecords() {
        return records.length > 0;
    }

    public boolean isCopyOf(Interrupt other) {
        return sender == other.sender && number == other.number;
    }

    public static Interrupt read(In in) {
        return new Interrupt(
                ThreadId.read(in),
                in.varint(),
                in.varint(),
                Baggage.readRecords(in),
                Interrupt.Leg.values()[in.u8()],
                Kind.values()[in.u8()]);
    }

    @Override
    public void write(Out out) {
        thread.write(out.u8(TAG));
        out.varint(sender).varint(number).bytes(records).u8(leg.ordinal()).u8(kind.ordinal());
    }
}
