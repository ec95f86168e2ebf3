package dev.weft.models.keep.protocol;

import java.util.BitSet;

/** Which of a member's activities, and which of its incoming links, are held up for now. */
public final class Delays {
    enum Activity {
        VIEWS,
        DISK,
        FLUSHES,
        REPORTS
    }

    private static final int ACTIVITIES = Activity.values().length;
    private static final int SILENT_STEPS = 1500;

    private final World world;
    private final BitSet held = new BitSet();
    private int silentFor;
    private int pausedFor;

    Delays(World world) {
        this.world = world;
    }

    public void changeOne() {
        held.set(world.random.nextInt(ACTIVITIES + world.nodes + 1), world.chance(.12));
    }

    public void clear() {
        held.clear();
        silentFor = 0;
        pausedFor = 0;
    }

    /** Holds up its reports and rescues for long. */
    void silence() {
        silentFor = SILENT_STEPS;
    }

    /** Stops the member for long. It then runs on its old view for a while. */
    public void pause() {
        pausedFor = world.random.nextInt(SILENT_STEPS);
    }

    /** Returns whether the member may take this step. */
    boolean step() {
        silentFor--;
        if (pausedFor == 0) {
            return true;
        }
        pausedFor--;
        held.set(Activity.VIEWS.ordinal());
        return false;
    }

    boolean holds(Activity activity) {
        return held.get(activity.ordinal()) || (activity == Activity.REPORTS && silentFor > 0);
    }

    boolean holdsLink(int from) {
        return held.get(ACTIVITIES + from);
    }
}
