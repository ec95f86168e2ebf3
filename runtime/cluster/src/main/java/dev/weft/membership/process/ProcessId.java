package dev.weft.membership.process;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/**
 * One run of an operating-system process.
 *
 * @param host equal only for processes that see the same process table; empty if unknown
 * @param started the start time in the host's own units, which tells apart two uses of one pid
 */
public record ProcessId(String host, long pid, long started) implements Writable {
    public static ProcessId read(In in) {
        return new ProcessId(in.string(), in.varint(), in.varint());
    }

    @Override
    public void write(Out out) {
        out.string(host).varint(pid).varint(started);
    }

    /** Whether this process can look the other one up. */
    public boolean sees(ProcessId other) {
        return !host.isEmpty() && host.equals(other.host);
    }
}
