package dev.weft.tests.seeded;

/**
 * One write to a {@link Depot}, and how it gets there.
 *
 * @param field 0 to 2 for a container, or else {@link #NOTE} or {@link #COUNT}
 * @param flips false if it leaves the value as it was
 */
record Change(Route route, Verb verb, int field, int token, boolean flips) {
    static final int CONTAINERS = 3;
    static final int NOTE = 3;
    static final int COUNT = 4;

    enum Verb {
        ADD,
        REMOVE,
        /** Gives the field a new value without reading it. */
        ASSIGN,
        INCREMENT,
        /** The first and the last container change places. */
        SWAP
    }

    enum Route {
        DIRECT,
        THREAD,
        EXECUTOR,
        STREAM,
        /** A task calls a method of the object. */
        CALLBACK,
        /** A method of the object finds the container in a static. */
        STATIC,
        /** So does another object's method. */
        STRANGER,
        /** So does a thread that another object has started. */
        STRANGERS_THREAD;

        boolean isEscape() {
            return compareTo(STATIC) >= 0;
        }
    }

    void applyTo(Object container) {
        Kind.change(container, token, verb == Verb.ADD, flips);
    }

    @Override
    public String toString() {
        return route + " " + verb + " " + token + " in " + field + (flips ? "" : " (no effect)");
    }
}
