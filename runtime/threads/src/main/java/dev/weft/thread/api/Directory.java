package dev.weft.thread.api;

import dev.weft.model.Ref;
import java.util.List;

/** Finds, lists and deletes shared objects. A part of {@link Threads}. */
public interface Directory {
    boolean exists(Ref ref);

    boolean delete(Ref ref);

    List<Ref> refs(String type);
}
