package dev.weft.console;

/** What a token allows. Each allows all that those before it do. */
enum Access {
    NONE,
    /** Starts, follows and cancels calls. */
    DISPATCHER,
    /** Also inspects the cluster, and interrupts or kills any thread. */
    OPERATOR;

    boolean includes(Access other) {
        return compareTo(other) >= 0;
    }
}
