package dev.weft.models.keep.protocol;

import dev.weft.models.keep.data.Key;
import dev.weft.models.keep.data.LogRecord;
import dev.weft.models.keep.data.Transaction;
import dev.weft.models.keep.data.Write;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A logical thread. */
final class Head {
    /** What a thread does next. */
    sealed interface Step {}

    /** Takes the object's monitor, and perhaps writes. */
    record Visit(Key key, Write.Kind kind, @Nullable Transaction transaction) implements Step {}

    /** Calls back into the client, or returns to it. */
    record CallClient() implements Step {}

    /** The head is an interrupt, on its way through its target's origin, the client. It then goes on as the target. */
    record Relay() implements Step {}

    /** It goes on as a message that follows nothing. Only flaws do this. */
    record Detach() implements Step {}

    final ArrayDeque<Step> steps = new ArrayDeque<>();

    /** Rule 1: every open record that it has made, seen or followed. */
    final Set<LogRecord> set = new LinkedHashSet<>();

    /** The IDs of the writes that it has truly made, seen or followed. Only the judge reads them. */
    final BitSet past = new BitSet();

    /** The object in which it waits. Its frame cannot move, so neither can the object. */
    @Nullable
    Key waitsIn;

    /** The borrowed object that it has just used, and how many of that one's writes must have records before it goes on. */
    @Nullable
    Borrowed leaving;

    int awaitedWrites;
}
