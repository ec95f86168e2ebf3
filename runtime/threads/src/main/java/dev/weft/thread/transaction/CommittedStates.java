package dev.weft.thread.transaction;

import dev.weft.model.SavedState;
import dev.weft.thread.change.Decision;
import dev.weft.thread.change.Intent;
import dev.weft.thread.change.TransactionKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes the intents and the decisions out of all that a cluster stored at one moment, and passes on each object's committed state.
 * A decision that was stored then had all its intents, or what has replaced them. So each transaction is there whole or not at all.
 */
public final class CommittedStates implements Consumer<SavedState> {
    private final Consumer<SavedState> sink;
    private final List<SavedState> intents = new ArrayList<>();
    private final Set<Decision> decisions = new HashSet<>();

    public CommittedStates(Consumer<SavedState> sink) {
        this.sink = sink;
    }

    @Override
    public void accept(SavedState stored) {
        if (TransactionKeys.isDecision(stored.ref())) {
            decisions.add(TransactionKeys.decisionOf(stored.ref()));
        } else if (Intent.isOne(stored.state())) {
            intents.add(stored);
        } else {
            sink.accept(stored);
        }
    }

    /** Comes after the last key of the last shard. */
    public void finish() {
        for (SavedState stored : intents) {
            Intent intent = Intent.read(stored.state());
            byte[] state = decisions.contains(intent.decision()) ? intent.after() : Intent.before(stored.state());
            if (state != null) {
                sink.accept(new SavedState(stored.ref(), state));
            }
        }
    }
}
