package dev.weft.controller.state;

import dev.weft.membership.protocol.Encodings;
import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;
import java.util.ArrayList;
import java.util.List;

/** One entry of the replicated log. An era's log starts with a {@link Start}. */
public sealed interface LogEntry extends Writable {
    /**
     * Of log entries and of {@link ClusterState#write}. Formats 1 and 2 differ in some {@link Command}s and lack the restoration.
     * Format 3 lacks one kind of report, and 4 the node fence and the clearing of shards.
     * Up to 5, reports of saves and rates made epochs. All are read.
     */
    int FORMAT = 6;

    static LogEntry read(byte[] bytes) {
        In in = new In(bytes);
        int format = checkFormat(in);
        if (in.bool()) {
            return new Start(in.bytes());
        }
        List<Command> commands = new ArrayList<>(Encodings.list(in, Command::read));
        if (format < 3) {
            commands.addFirst(new Command.ReplayFormat2());
        } else if (format < 5) {
            commands.addFirst(new Command.ReplayFormat4());
        } else if (format < 6) {
            commands.addFirst(new Command.ReplayFormat5());
        }
        if (format < 5) {
            // No log had other shards' records then, so its loss harmed no other shard.
            commands.add(new Command.ForgetLosses(Long.MAX_VALUE));
        }
        return new Batch(commands);
    }

    /** Returns it. */
    static int checkFormat(In in) {
        int format = in.u8();
        if (format < 1 || format > FORMAT) {
            throw new IllegalArgumentException("the controllers' state has format " + format
                    + ", but this Weft reads 1 to " + FORMAT + ": run the release that wrote it");
        }
        return format;
    }

    /** The state that the era begins with. Only the first counts. */
    record Start(byte[] state) implements LogEntry {
        @Override
        public void write(Out out) {
            out.u8(FORMAT).bool(true).bytes(state);
        }
    }

    /** Commands that are published as one epoch. */
    record Batch(List<Command> commands) implements LogEntry {
        @Override
        public void write(Out out) {
            Encodings.list(out.u8(FORMAT).bool(false), commands);
        }
    }
}
