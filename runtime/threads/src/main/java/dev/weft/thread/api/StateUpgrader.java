package dev.weft.thread.api;

import dev.weft.model.Ref;

/** What a node's migration needs of application code: it turns the states that earlier releases saved into today's. */
public interface StateUpgrader {
    /** For a member that keeps no states of an earlier release. */
    StateUpgrader NONE = (_, state, _) -> state;

    /** The first byte of a state that is saved today, or 0 if nothing is to be migrated. May run under the loop lock. */
    default int format() {
        return 0;
    }

    /** Names the application's code. May run under the loop lock. */
    default String digest() {
        return "";
    }

    /** Whether the object's class is in the application's jars. May run under the loop lock. */
    default boolean hasClassOf(Ref ref) {
        return false;
    }

    /**
     * Reads the state into a copy that no other thread sees, and saves that. Throws RefusedError with the reason if the
     * state must stay as it is.
     *
     * @param mayDropFields whether to leave out the values of fields that have become transient or static, as any save would
     */
    byte[] upgrade(Ref ref, byte[] state, boolean mayDropFields);
}
