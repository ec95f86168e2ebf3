package dev.weft.store.cold;

import dev.weft.store.table.Hand;
import java.util.ArrayDeque;
import java.util.List;

/** One pass of a {@link Hand} through each of the tables that there were at its start. */
final class Round {
    private final ArrayDeque<Shelf> left;
    private Hand hand = new Hand();

    Round(Shelves shelves) {
        left = new ArrayDeque<>(shelves.all());
    }

    /** Moves to the next entry of one of those kinds. False at the end. */
    boolean next(List<Hand.Kind> kinds) {
        while (!left.isEmpty() && (shelf().isGone() || !hand.next(shelf().table(), kinds))) {
            left.remove();
            hand = new Hand();
        }
        return !left.isEmpty();
    }

    Shelf shelf() {
        return left.element();
    }

    Hand hand() {
        return hand;
    }
}
