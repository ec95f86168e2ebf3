package dev.weft.values.patch;

import dev.weft.model.PatchedState;
import dev.weft.values.graph.ObjectTable;
import dev.weft.values.graph.ObjectTables;
import dev.weft.values.reflect.WeakIdentityMap;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/** Gives whoever reads a state the bytes that a whole save would have had. Safe for many threads. */
public final class Folding {
    private final ObjectTables tables;

    /** An undoing reads one state several times. */
    private final WeakIdentityMap<WeakReference<PatchedGraph.Folded>> recent = new WeakIdentityMap<>();

    public Folding(ObjectTables tables) {
        this.tables = tables;
    }

    public byte[] of(byte[] state) {
        return hasPatches(state) ? fold(state).state() : state;
    }

    /** For the last saved state of a live body, whose table of objects it brings up to date. */
    public byte[] ofLive(Object body, byte[] state, @Nullable LargeState large) {
        if (!hasPatches(state)) {
            return state;
        }
        PatchedGraph.Folded folded = fold(state);
        ObjectTable table = tables.maybeTable(body, state); // it has one if it was loaded from that state
        if (table == null && large != null && tables.maybeTable(body, folded.state()) == null) {
            table = large.maybeTable(state, folded.oldNumbers());
        }
        if (table != null) {
            tables.putTable(body, folded.state(), table);
        }
        return folded.state();
    }

    private static boolean hasPatches(byte[] state) {
        return state.length > 0 && state[0] == PatchedState.FORMAT;
    }

    private PatchedGraph.Folded fold(byte[] state) {
        WeakReference<PatchedGraph.Folded> held = recent.get(state);
        PatchedGraph.Folded folded = held == null ? null : held.get();
        if (folded == null) {
            folded = PatchedGraph.fold(state);
            recent.put(state, new WeakReference<>(folded));
        }
        return folded;
    }
}
