package dev.weft.thread.api;

import dev.weft.Action;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's body, with the place in the program that it stands for. Any other body stands for its own class.
 *
 * @param site equal for transactions that are likely to use the same busy object. It bears only on speed
 */
public record Sited<V extends @Nullable Object, X extends Exception>(Object site, Action<V, X> body)
        implements Action<V, X> {
    @Override
    public V run() throws X {
        return body.run();
    }
}
