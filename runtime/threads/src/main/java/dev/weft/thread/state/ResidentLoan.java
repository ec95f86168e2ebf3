package dev.weft.thread.state;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a <em>borrowed</em> {@link ResidentObject}: its shard has moved on while it was in use here, so its saves go through the
 * new primary; see {@code Loans}.
 *
 * <p>It is made and written under the loop lock. {@link #isBorrowed} reads no field of it, so it may be asked without.
 */
public final class ResidentLoan {
    /** Stands in for a missing part. Nothing writes to it. */
    static final ResidentLoan NONE = new ResidentLoan();

    private @Nullable LoanedWrite unstamped;
    private boolean isAwaited;

    private ResidentLoan() {}

    /** The object's shard moves to another primary. The loan lasts until the object leaves the heap. */
    public static void begin(ResidentObject resident) {
        if (resident.loan == null) {
            resident.loan = new ResidentLoan();
        }
    }

    public boolean isBorrowed() {
        return this != NONE;
    }

    /** A thread waits for the object, which must be borrowed, to go home. */
    public static void markAwaited(ResidentObject resident) {
        Objects.requireNonNull(resident.loan).isAwaited = true;
    }

    /** Whether any has since the loan began. */
    public boolean isAwaited() {
        return isAwaited;
    }

    /** The object's newest writes, until the primary has taken them. */
    public @Nullable LoanedWrite unstamped() {
        return unstamped;
    }

    /** The object must be borrowed. */
    public static void setUnstamped(ResidentObject resident, @Nullable LoanedWrite newest) {
        Objects.requireNonNull(resident.loan).unstamped = newest;
    }
}
