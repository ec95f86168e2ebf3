package dev.weft.sim.world;

import java.util.ArrayList;
import java.util.List;

/** A computer, with the places for processes on it. */
public final class Machine {
    public final String name;

    /** Empty if it has none. */
    public final String zone;

    public final List<Host> hosts = new ArrayList<>();
    private int cuts;

    public Machine(String name, String zone) {
        this.name = name;
        this.zone = zone;
    }

    public boolean isOn() {
        return cuts == 0;
    }

    /** Ends every process without a word to its peers, and loses what was not synced. Cuts may overlap. */
    public void cutPower() {
        cuts++;
        hosts.forEach(Host::losePower);
    }

    public void restorePower() {
        cuts--;
        hosts.forEach(Host::start);
    }
}
