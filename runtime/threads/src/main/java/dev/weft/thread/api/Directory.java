package dev.weft.thread.api;

import dev.weft.model.Ref;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds, lists and deletes shared objects. A part of {@link Threads}. */
public interface Directory {
    boolean exists(Ref ref);

    boolean delete(Ref ref);

    List<Ref> refs(String type);

    /** What the nodes' {@link Invoking#viewer} makes of each object that is stored under this class name. It fetches nothing until it is asked. */
    Iterator<byte[]> scan(String type, byte[] request);

    /** The same for each change after the cursor, or with none for each object and then its changes. */
    ChangeStream changes(String type, byte[] request, @Nullable String cursor);
}
