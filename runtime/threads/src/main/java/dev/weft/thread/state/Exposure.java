package dev.weft.thread.state;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Code in an object has reached outside it, so nothing unsaved may run in it. That lasts for as long as the body, since outside code may
 * hold its parts. But none holds a plain body's, so there it lasts only while an exposed frame runs, or waits for a save in order to run.
 */
public final class Exposure {
    /** A call takes three or four. */
    private static final int LOOKS_OF_A_PAUSE = 12;

    /** In a plain body: all such frames, and some that have left or paused since. */
    private final Set<Frame> frames = new LinkedHashSet<>();

    /** How often a thread has found none of those since the last came. */
    private int idleLooks;

    Exposure() {}

    public void add(Frame frame) {
        frames.add(frame);
        idleLooks = 0;
    }

    /**
     * While threads queue for their turns it lasts for a few more calls. If each call reaches outside, letting them all in between two
     * would only have them all wait for each save.
     */
    boolean isOver(boolean hasQueue) {
        return !hasFrames() && (!hasQueue || ++idleLooks > LOOKS_OF_A_PAUSE);
    }

    private boolean hasFrames() {
        for (Iterator<Frame> all = frames.iterator(); all.hasNext(); all.remove()) {
            Frame frame = all.next();
            ThreadSegment segment = frame.segment;
            if (segment.frame == frame
                    && (segment.activeIn() == frame.resident
                            || segment.saveWait() != null
                            || segment.hasLines()
                            || segment.wasWoken())) {
                return true;
            }
        }
        return false;
    }
}
