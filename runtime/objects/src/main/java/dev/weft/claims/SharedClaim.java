package dev.weft.claims;

import dev.weft.Shared;
import dev.weft.Weft;
import java.util.List;

/** A {@link Claim}'s state. The application's loader weaves this one class, so it has no nested ones. */
@Shared
public class SharedClaim implements Claim {
    private String request = "";
    private String thread = "";
    private String outcome = "";
    private long settledMillis;

    @Override
    public synchronized List<String> claim(String newRequest, String claimant) {
        if (thread.isEmpty()) {
            request = newRequest;
            thread = claimant;
        }
        return read();
    }

    @Override
    public synchronized List<String> claimForSubmission(String newRequest, long nowMillis) {
        if (thread.isEmpty() || (thread.equals(DURABLE) && request.equals(newRequest))) {
            request = newRequest;
            thread = DURABLE;
            outcome = DURABLE;
            settledMillis = nowMillis;
        }
        return read();
    }

    @Override
    public synchronized List<String> settle(String claimant, String newOutcome, long nowMillis) {
        if (!claimant.equals(thread)) {
            return List.of();
        }
        if (outcome.isEmpty()) {
            outcome = newOutcome;
            settledMillis = nowMillis;
        }
        return read();
    }

    @Override
    public synchronized List<String> read() {
        return thread.isEmpty() ? List.of() : List.of(request, thread, outcome);
    }

    @Override
    public synchronized void expire(long beforeMillis) {
        if (thread.isEmpty() || (!outcome.isEmpty() && settledMillis < beforeMillis)) {
            Weft.delete(SharedClaim.class, Weft.keyOf(this));
        }
    }
}
