package dev.weft.inspect;

import dev.weft.wire.Writable;

/** Whatever in a member knows the answers. Called under the loop lock. */
public interface Witness {
    /** Adds the rows and ends the answer, now or later. Gives false if the process is not a member now. */
    boolean answer(Query query, Answer answer);

    /** An answer in the making. */
    interface Answer {
        void add(Writable row);

        void end();
    }
}
