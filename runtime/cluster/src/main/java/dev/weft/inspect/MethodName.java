package dev.weft.inspect;

import dev.weft.wire.In;
import dev.weft.wire.Out;
import dev.weft.wire.Writable;

/** A method of a shared class, or a field that is read or written from outside. Overloads have one name. */
public record MethodName(String type, String method) implements Writable {
    public static MethodName read(In in) {
        return new MethodName(in.string(), in.string());
    }

    @Override
    public void write(Out out) {
        out.string(type).string(method);
    }

    @Override
    public String toString() {
        return type + "." + method;
    }
}
