package dev.weft.weave.plain;

/** One instruction as it runs for one caller, and whether the thread has the object's monitor there. */
final class Site {
    /** Names the objects that are made here. */
    record Key(Method method, int instruction, Object caller) {}

    final Key key;

    /** The innermost line on the stack that the class's author has written. */
    final Line line;

    /** Whether the thread is sure to hold the monitor. */
    boolean holds;

    /** Whether it may have held the monitor earlier in the call. Until then, nothing that the call has made is in the state. */
    boolean hasHeld;

    /** Whether the code that this instruction calls may take the monitor. */
    boolean takesMonitor;

    Site(Key key, Line line, boolean holds, boolean hasHeld) {
        this.key = key;
        this.line = line;
        this.holds = holds;
        this.hasHeld = hasHeld || holds;
    }

    void noteHold() {
        takesMonitor = true;
        hasHeld = true;
    }
}
