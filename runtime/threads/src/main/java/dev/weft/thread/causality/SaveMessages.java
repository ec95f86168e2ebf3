package dev.weft.thread.causality;

import dev.weft.thread.message.Baggage;
import dev.weft.thread.message.Message;
import dev.weft.wire.In;
import dev.weft.wire.Out;

/** The messages that say whether records are saved or lost. */
public final class SaveMessages {
    private SaveMessages() {}

    /** Pairs of a shard and a stamp. The primary answers each once that record is saved or lost. */
    public record AskSaved(long[] pairs) implements Message {
        public static final int TAG = 9;

        public static AskSaved read(In in) {
            return new AskSaved(Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG), pairs);
        }
    }

    /** Pairs of a shard, doubled and plus 1 if the stamp's term is over, and that term's highest saved stamp. */
    public record TellSaved(long[] pairs) implements Message {
        public static final int TAG = 10;

        public static TellSaved read(In in) {
            return new TellSaved(Baggage.readNumbers(in));
        }

        @Override
        public void write(Out out) {
            Baggage.writeNumbers(out.u8(TAG), pairs);
        }
    }
}
