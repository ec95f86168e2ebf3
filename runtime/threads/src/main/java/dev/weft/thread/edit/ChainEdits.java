package dev.weft.thread.edit;

import dev.weft.model.ThreadId;
import dev.weft.thread.base.Limits;
import dev.weft.thread.base.LocalMember;
import dev.weft.thread.call.Splice;
import dev.weft.thread.call.Splices;
import dev.weft.thread.deadline.Heartbeats;
import dev.weft.thread.edit.Edit.State;
import dev.weft.thread.edit.EditMessages.Change;
import dev.weft.thread.edit.EditMessages.Close;
import dev.weft.thread.edit.EditMessages.Over;
import dev.weft.thread.edit.EditMessages.Pin;
import dev.weft.thread.edit.EditMessages.Pinned;
import dev.weft.thread.edit.EditMessages.Unpin;
import dev.weft.thread.fencing.OpenEdits;
import dev.weft.thread.message.CallChain;
import dev.weft.thread.message.Inbox;
import dev.weft.thread.state.Death;
import dev.weft.thread.state.ThreadSegment;
import dev.weft.thread.state.ThreadSegments;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes an edit to every member of a thread whose head is {@linkplain HeadPins pinned}. On a first lap each opens the edit and makes the
 * changes, and on a second each closes it. Used under the loop lock.
 *
 * <p>Invariant: no member has closed the edit while another has yet to open it. One that has it open fences a death among all the editors, and
 * waits for none of them in turn, which does all that the old call chain or the new one could ask of it. So the order of a lap does not matter.
 */
public final class ChainEdits {
    /** A request for a pin can be lost with a member. */
    private static final long PIN_PATIENCE_NANOS = 2_000 * Limits.MILLI;

    private final LocalMember local;
    private final ThreadSegments segments;
    private final Heartbeats heartbeats;
    private final OpenEdits open;
    private final Splices splices;
    private final HeadPins pins;

    /** Those that this member is the mover of. */
    private final Map<ThreadId, Edit> own = new LinkedHashMap<>();

    /** The first laps that wait here, or are to when they come; see {@link #holdUp}. */
    private final Map<ThreadId, List<Change>> heldUp = new HashMap<>();

    public ChainEdits(
            LocalMember local, ThreadSegments segments, Heartbeats heartbeats, OpenEdits open, Splices splices) {
        this.local = local;
        this.segments = segments;
        this.heartbeats = heartbeats;
        this.open = open;
        this.splices = splices;
        pins = new HeadPins(local, segments, open);
    }

    public void register(Inbox inbox) {
        pins.register(inbox);
        inbox.on(Pinned.TAG, (from, in) -> pinned(from, Pinned.read(in)));
        inbox.on(Change.TAG, (_, in) -> change(Change.read(in)));
        inbox.on(Close.TAG, (_, in) -> close(Close.read(in)));
        inbox.on(Over.TAG, (_, in) -> over(Over.read(in)));
    }

    // The mover

    /** Until they are over, some member may still need this one for them. */
    public int count() {
        return own.size();
    }

    public boolean isEditing(ThreadSegment segment) {
        return own.containsKey(segment.id);
    }

    /**
     * Asks for the head of a thread that this member {@linkplain #isEditing is not editing} to be pinned.
     *
     * @param whenPinned must lead to {@link #cancel} or {@link #commit}
     * @param whenOver runs in any case. It is given a clause about the thread if that cannot be pinned for a while, and otherwise no text
     */
    public void begin(ThreadSegment segment, Consumer<Edit> whenPinned, Consumer<String> whenOver) {
        Edit edit = new Edit(segment, whenPinned, whenOver);
        own.put(segment.id, edit);
        edit.patience = local.loop.schedule(PIN_PATIENCE_NANOS, () -> end(edit, ""));
        pins.follow(new Pin(segment.id, local.self, 0));
    }

    private void pinned(long head, Pinned answer) {
        Edit edit = own.get(answer.thread());
        if (edit == null || edit.state != State.PINNING) {
            if (answer.chain() != null) {
                local.send(head, new Unpin(answer.thread()));
            }
            return;
        }
        Objects.requireNonNull(edit.patience).cancel();
        if (answer.chain() == null) {
            end(edit, answer.whyNot());
            return;
        }
        edit.state = State.PINNED;
        edit.head = head;
        edit.chain = answer.chain();
        if (edit.segment.isDead() || segments.get(answer.thread()) != edit.segment) {
            cancel(edit);
        } else {
            edit.whenPinned.accept(edit);
        }
    }

    /**
     * Comes before anything changes. The thread may be dead afterwards.
     *
     * @param target the member that is to get a hold, or 0
     */
    public void open(Edit edit, long target) {
        LongArrayList editors = new LongArrayList();
        for (int i = 0; i < edit.chain().size(); i++) {
            moveToEnd(editors, edit.chain().member(i));
        }
        if (target != 0) {
            moveToEnd(editors, target);
        }
        moveToEnd(editors, local.self);
        moveToEnd(editors, edit.head); // it is unpinned as it closes the edit, which nobody may have open by then
        edit.editors = editors.toLongArray();
        edit.state = State.OPEN;
        open.open(edit.segment, edit.editors);
    }

    private static void moveToEnd(LongArrayList members, long member) {
        members.rem(member);
        members.add(member);
    }

    /** No other member has heard of the edit, but for the pin. */
    public void cancel(Edit edit) {
        if (edit.state == State.OPEN && !edit.segment.isDead()) {
            open.open(edit.segment, null);
        }
        local.send(edit.head, new Unpin(edit.segment.id));
        end(edit, "");
    }

    /**
     * Makes the changes of an open edit here, and sends them round. If the thread is dead, that has told all the editors instead.
     *
     * @param splices whether the innermost visit here is to go to its keeper, if it can once the hold has moved
     */
    public void commit(Edit edit, @Nullable HoldMove hold, boolean splices) {
        ThreadSegment segment = edit.segment;
        if (segment.isDead()) {
            end(edit, "");
            return;
        }
        apply(segment, local.self, hold, null);
        Splice splice = splices ? this.splices.maybePlan(segment) : null;
        if (splice != null) {
            this.splices.letGo(segment);
            apply(segment, local.self, null, splice);
        }
        if (!segment.hasHead()) {
            segment.cutCallChain();
        }
        edit.state = State.LAPPING;
        passOn(new Change(segment.id, local.self, edit.editors, -1, hold, splice));
    }

    private void over(Over news) {
        Edit edit = own.get(news.thread());
        if (edit != null && edit.state == State.LAPPING) {
            if (!news.failure().isEmpty()) {
                edit.segment.kill(news.failure());
            }
            end(edit, "");
        }
    }

    /** A lap may have ended with a lost member. Those who have the edit open die with that one. */
    public void viewChanged() {
        for (Edit edit : List.copyOf(own.values())) {
            if (edit.state == State.LAPPING && Arrays.stream(edit.editors).anyMatch(local::isGone)) {
                end(edit, "");
            }
        }
    }

    private void end(Edit edit, String whyNot) {
        edit.state = State.OVER;
        own.remove(edit.segment.id, edit);
        edit.whenOver.accept(whyNot);
    }

    // Each editor

    /** The open edit goes no further than this member until the result is run. So the head stays pinned. */
    public Runnable holdUp(ThreadSegment segment) {
        List<Change> waiting = new ArrayList<>(1);
        heldUp.put(segment.id, waiting);
        return () -> {
            heldUp.remove(segment.id);
            waiting.forEach(this::change);
        };
    }

    /** A member without a segment has nothing to change: a block has just left its monitor there, or the thread has ended. */
    private void change(Change change) {
        if (heldUp.containsKey(change.thread())) {
            heldUp.get(change.thread()).add(change);
            return;
        }
        ThreadSegment segment = segments.get(change.thread());
        if (segment != null && !segment.isDead()) {
            open.open(segment, change.editors());
        }
        Death death = segment == null ? null : segment.death();
        if (death != null) {
            // It may be fencing the thread by its old call chain, so nobody may go on to the new one.
            local.send(change.mover(), new Over(change.thread(), death.reason));
            return;
        }
        if (segment != null) {
            apply(segment, change.mover(), change.hold(), change.splice());
        }
        passOn(change);
    }

    private void apply(ThreadSegment segment, long mover, @Nullable HoldMove hold, @Nullable Splice splice) {
        CallChain chain = segment.callChain().first(segment.callChain().size());
        if (hold != null) {
            hold.apply(segment, mover, chain);
        }
        if (splice != null) {
            splices.apply(segment, mover, splice, chain);
        }
        segment.replaceCallChain(chain);
    }

    private void passOn(Change change) {
        long[] editors = change.editors();
        int next = change.index() + 1;
        next += next < editors.length && editors[next] == change.mover() ? 1 : 0;
        if (next < editors.length) {
            local.send(editors[next], change.to(next));
        } else {
            local.send(editors[0], new Close(change.thread(), change.mover(), editors, 0));
        }
    }

    private void close(Close close) {
        ThreadSegment segment = segments.get(close.thread());
        int next = close.index() + 1;
        boolean isLast = next == close.editors().length;
        if (segment != null && !segment.isDead()) {
            open.open(segment, null);
            if (isLast) {
                open.pin(segment, 0);
                heartbeats.chainEdited(segment);
            } else if (isEmpty(segment)) {
                segments.remove(segment);
            } else {
                segments.active.watchIfLeftOut(segment);
            }
        }
        if (isLast) {
            local.send(close.mover(), new Over(close.thread(), ""));
        } else {
            local.send(close.editors()[next], new Close(close.thread(), close.mover(), close.editors(), next));
        }
    }

    private static boolean isEmpty(ThreadSegment segment) {
        return segment.lifetime() == null && segment.outcall() == null && segment.heldMonitor() == null;
    }
}
