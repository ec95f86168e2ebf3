package dev.weft.claims;

import dev.weft.model.Ref;
import java.util.List;

/**
 * The right to run one call, under one idempotency key. It goes to one thread, once, and is never passed on.
 *
 * <pre>
 * unclaimed -> claimed   by the first thread that asks
 * claimed   -> settled   by that thread, or by whoever finds it dead; the first outcome stays
 * </pre>
 *
 * An entry is a digest of the request, the thread's ID, and the outcome, which is empty until it is settled. It is a
 * list because the runtime's own classes cannot travel in calls.
 */
public interface Claim {
    /** The shared class. It is woven like the application's, so it must come from the application's loader. */
    String CLASS = Ref.CLAIM_TYPE;

    /** In place of a thread's ID and of an outcome: the call is a submission, which has the key as its ID. */
    String DURABLE = "durable";

    /** As {@link #claim}, for such a call. The same request settles it anew, since its submission may be made anew. */
    List<String> claimForSubmission(String request, long nowMillis);

    /** Claims the key unless it is claimed. The caller has won if the entry names its thread. */
    List<String> claim(String request, String thread);

    /** Empty if the key is not claimed by that thread. */
    List<String> settle(String thread, String outcome, long nowMillis);

    /** Empty while the key is unclaimed. */
    List<String> read();

    /** Deletes the object if the key is unclaimed, or was settled before that time. */
    void expire(long beforeMillis);
}
