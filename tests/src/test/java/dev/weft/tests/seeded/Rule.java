package dev.weft.tests.seeded;

import static java.util.stream.Collectors.toCollection;

import dev.weft.tests.seeded.Change.Route;
import dev.weft.tests.seeded.Change.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rule for writes without the monitor, as {@code docs/state.md} gives it. It follows what one process would hold, and
 * each state that may be the saved one. A state is the value of each field of a {@link Depot}.
 *
 * <p>The rule lets a call save the object whole when in doubt. Here there is doubt only if the holder has used the same
 * container in this hold, or if the call or the holder has gone by way of another thread or a static, or while a
 * slow call is under way.
 */
final class Rule {
    /** Stands among the fields for the first and the last container having changed places. */
    private static final int SWAPPED = -1;

    /** A state that may be the saved one, and the fields that the holder has changed since. */
    private record Save(List<Integer> state, Set<Integer> unreleased) {}

    private final boolean sharesOne;
    private List<Integer> live = Collections.nCopies(Change.COUNT + 1, 0);
    private Set<Save> saves = Set.of(new Save(live, Set.of()));
    private final Set<Integer> usedByHolder = new HashSet<>();
    private boolean holderInDoubt;

    /** Whether a call is under way that has not saved its changes, or may not have. */
    boolean slowCall;

    /** {@code sharesOne} says that the first two fields lead to one container. */
    Rule(boolean sharesOne) {
        this.sharesOne = sharesOne;
    }

    int live(int field) {
        return live.get(field);
    }

    private int part(Change change) {
        return sharesOne && change.field() == 1 ? 0 : change.field();
    }

    private List<Integer> apply(List<Integer> state, List<Change> changes) {
        List<Integer> next = new ArrayList<>(state);
        for (Change change : changes) {
            if (change.verb() == Verb.SWAP) {
                Collections.swap(next, 0, 2);
                continue;
            }
            int old = next.get(change.field());
            next.set(
                    part(change),
                    switch (change.verb()) {
                        case ADD -> old | (1 << change.token());
                        case REMOVE -> old & ~(1 << change.token());
                        case ASSIGN -> change.field() == Change.NOTE ? change.token() : 0;
                        default -> old + 1;
                    });
            if (sharesOne) {
                next.set(1, next.get(0));
            }
        }
        return List.copyOf(next);
    }

    /** A container's change goes with it to its new field, and a second swap cancels the first. */
    private Set<Integer> unreleased(Set<Integer> before, List<Change> held) {
        Set<Integer> parts = new HashSet<>(before);
        for (Change change : held) {
            if (change.verb() == Verb.SWAP) {
                parts = parts.stream()
                        .map(part -> part == 0 || part == 2 ? 2 - part : part)
                        .collect(toCollection(HashSet::new));
                var _ = parts.remove(SWAPPED) || parts.add(SWAPPED);
            } else if (change.flips()) { // a holder's write that changes nothing leaves nothing to keep or to undo
                parts.add(part(change));
            }
        }
        return parts;
    }

    /** The holder has got hold of what the change is for, or has passed it on. */
    void reached(Change change) {
        usedByHolder.addAll(change.verb() == Verb.SWAP ? Set.of(0, 2) : Set.of(part(change)));
        holderInDoubt |= change.route() != Route.DIRECT;
    }

    /**
     * The holder makes its changes in order, while each of the others' is made by a call of its own.
     *
     * @param undone whether the hold may have been undone before those calls
     */
    void race(List<Change> held, List<Change> others, boolean undone) {
        held.forEach(this::reached);
        boolean mayBeWhole = others.stream().anyMatch(this::mayMeetTheHolder);
        Set<Save> next = new HashSet<>();
        for (Save save : saves) {
            if (undone || others.stream().noneMatch(change -> buildsOnTheHolder(change, save))) {
                Set<Integer> unreleased = new HashSet<>(save.unreleased);
                others.stream()
                        .filter(change -> change.verb() == Verb.ASSIGN)
                        .map(this::part)
                        .forEach(unreleased::remove);
                next.add(new Save(apply(save.state, others), unreleased(unreleased, held)));
            }
        }
        for (int done = 0; mayBeWhole && done <= held.size(); done++) {
            List<Integer> state = apply(apply(live, held.subList(0, done)), others);
            next.add(new Save(state, unreleased(Set.of(), held.subList(done, held.size()))));
        }
        live = apply(apply(live, held), others);
        saves = next;
    }

    /** A holder who has put a container back as it was saved has left nothing in it to build on. */
    private boolean buildsOnTheHolder(Change change, Save save) {
        return meets(change, save.unreleased)
                && (save.unreleased.contains(SWAPPED) || save.state.get(change.field()) != live(change.field()));
    }

    private boolean meets(Change change, Set<Integer> holders) {
        boolean moved = holders.contains(SWAPPED) && (part(change) == 0 || part(change) == 2);
        return change.verb() != Verb.ASSIGN && (moved || holders.contains(part(change)));
    }

    private boolean mayMeetTheHolder(Change change) {
        return slowCall
                || meets(change, usedByHolder)
                || change.route() != Route.DIRECT
                || (holderInDoubt && change.verb() != Verb.ASSIGN);
    }

    /** As {@link #race}, where some calls have ended with an error. Each of those may have taken effect or not. */
    void race(List<Change> held, List<Change> others, List<Change> failed, boolean undone) {
        List<Integer> before = live;
        Set<Save> savesBefore = saves;
        Set<Save> all = new HashSet<>();
        for (int subset = 0; subset < 1 << failed.size(); subset++) {
            List<Change> made = new ArrayList<>(others);
            for (int i = 0; i < failed.size(); i++) {
                if ((subset >> i & 1) != 0) {
                    made.add(failed.get(i));
                }
            }
            live = before;
            saves = savesBefore;
            race(held, made, undone);
            all.addAll(saves);
        }
        saves = all;
    }

    /** The holder has waited. A local variable may still lead to what it has used. */
    void saved() {
        saves = Set.of(new Save(live, Set.of()));
    }

    void released() {
        saved();
        usedByHolder.clear();
        holderInDoubt = false;
    }

    /** What may be read after a failure. */
    List<List<Integer>> allowed() {
        return saves.stream().map(Save::state).distinct().toList();
    }

    /** There is no holder, and this allowed state has been read. */
    void found(List<Integer> state) {
        live = state;
        released();
    }
}
