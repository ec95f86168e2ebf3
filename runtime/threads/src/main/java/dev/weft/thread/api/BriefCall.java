package dev.weft.thread.api;

import dev.weft.inspect.MethodName;
import dev.weft.model.Draft;
import dev.weft.thread.state.Attempt;
import org.jspecify.annotations.Nullable;

/**
 * One operation of one plain class, whose calls may be {@linkplain Attempt attempted} without a thread. It also learns whether that pays.
 * A lost attempt adds to its <em>debt</em>, and both a kept one and a call that is not attempted pay some back.
 */
public abstract class BriefCall {
    /** The debt of a lost attempt on a small object. An operation that always needs a thread is attempted once in so many calls. */
    private static final int LOST = 64;

    /** What a kept attempt saves, by the same measure. */
    private static final int KEPT = 4 * LOST;

    private static final int MOST_DEBT = 16 * LOST;

    /** To load this much of a state costs about as much as the rest of an attempt. */
    private static final int STATE_BYTES_PER_LOSS = 256;

    /** An attempt that has used its time slices counts as so many at most. */
    private static final int MOST_LOSSES_PER_SLICE = 256;

    public final MethodName method;

    /** Guarded by the loop lock. */
    private static final class Debt {
        int amount;

        /** Doubles with each long attempt. The first few show little, since cold code and a busy machine make any method long. */
        int lossesPerSlice = 1;
    }

    // A method may need a thread only before its first call or wait, or only after.
    private final Debt ofBeginnings = new Debt();
    private final Debt ofResumptions = new Debt();

    protected BriefCall(MethodName method) {
        this.method = method;
    }

    /** Runs the stretch on the attempt's body, which it loads if there is none. The attempt is lost if this throws, or gives it no ending. */
    public abstract void run(Attempt attempt) throws Throwable;

    /** The state of the attempt's body at a release; see {@link Encoding#maybeDraft}. */
    public @Nullable Draft maybeDraft(Attempt attempt, Encoding encoding) {
        return encoding.maybeDraft(attempt.frame.body(), attempt.state(), attempt.takeRoom());
    }

    /** Comes once for each stretch. */
    public final boolean isWorthAnAttempt(boolean resumes) {
        Debt debt = debt(resumes);
        if (debt.amount <= MOST_DEBT) {
            return true;
        }
        debt.amount--;
        return false;
    }

    /** The attempt counts. Under the lock. */
    public void kept(Attempt attempt) {
        Debt debt = debt(attempt.resumed() != null);
        debt.amount = Math.max(0, debt.amount - KEPT);
    }

    public final void lost(boolean resumes, int stateBytes, boolean tookLong) {
        Debt debt = debt(resumes);
        if (tookLong) {
            debt.lossesPerSlice = Math.min(2 * debt.lossesPerSlice, MOST_LOSSES_PER_SLICE);
        }
        debt.amount += LOST * ((tookLong ? debt.lossesPerSlice : 1) + stateBytes / STATE_BYTES_PER_LOSS);
    }

    private Debt debt(boolean resumes) {
        return resumes ? ofResumptions : ofBeginnings;
    }
}
