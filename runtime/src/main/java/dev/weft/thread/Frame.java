package dev.weft.thread;

import dev.weft.model.Ref;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One call's stay in one shared object. Only its own thread writes to it. */
public final class Frame {
    /** The thread, while this is its innermost frame; null while it calls out, and afterwards. Woven code reads it. */
    public @Nullable Thread running;

    /** The body's fields that this call may have assigned. Bit i is field i; fields past 62 share bit 63. */
    public long written;

    /** The fields whose mutable contents this call may have reached, and so may have changed. */
    public long reached;

    private final Ref ref;
    private @Nullable Object body;

    public Frame(Ref ref) {
        this.ref = ref;
    }

    public Ref ref() {
        return ref;
    }

    public Object body() {
        return Objects.requireNonNull(body);
    }

    /** Names the body that is being constructed, so that calls back into it find it. */
    public void bind(Object body) {
        this.body = body;
    }
}
