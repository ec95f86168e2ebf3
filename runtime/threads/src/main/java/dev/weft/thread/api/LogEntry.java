package dev.weft.thread.api;

import dev.weft.wire.In;
import dev.weft.wire.Out;

/** A finished step in a submission's log. The first entry is no step: it has no name, and "returns" the task. */
public record LogEntry(String name, Ending ending) {
    public static LogEntry ofTask(byte[] saved) {
        return new LogEntry("", new Ending(Ending.Kind.RETURNED, saved));
    }

    public static LogEntry read(In in) {
        return new LogEntry(in.string(), Ending.read(in));
    }

    public byte[] toBytes() {
        Out out = new Out().string(name);
        ending.write(out);
        return out.toBytes();
    }

    public boolean isTask() {
        return name.isEmpty();
    }
}
