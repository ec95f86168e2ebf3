package dev.weft.thread;

/**
 * What a {@link Strand} needs of the protocols that are built on top of it. The runtime's wiring passes each call on to
 * the one part that serves it. All but {@link #observer} and {@link #updateBrokenOff} run under the loop lock.
 */
interface Upcalls {
    /** The strand is new on this member. */
    void created(Strand strand);

    /** Declares the thread dead, unless it is already. */
    void kill(Strand strand, String reason);

    /** A step: done once the frame's thread may go on in it, as far as unsaved records are concerned. */
    boolean mayResume(Frame frame);

    /** A step: done once every record that the strand has seen is saved. */
    boolean settle(Strand strand);

    /** The head has tried a step, and so may have parked in the runtime or gone on. */
    void stepped(Strand strand);

    /** The strand waits for the shard, which may be out of service. */
    void waitsFor(Strand strand, int shard);

    /** The strand's Java thread was interrupted while the head is on another member. */
    void interruptHead(Strand strand);

    /** Hears of the changes that frames report. */
    Frame.Observer observer();

    /** A dead thread's error has ended the update midway. */
    void updateBrokenOff(Frame frame, Update update);
}
