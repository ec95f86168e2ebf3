package dev.weft.sim.world;

import dev.weft.membership.process.ProcessId;
import dev.weft.model.Address;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A name, an address and a disk, which one process after another runs under. */
public abstract class Host {
    private static final long RESTART_NANOS = 500 * Timeline.MILLI;

    public final String name;
    public final Machine machine;
    public final Address address;
    protected final Timeline timeline;
    private final Wires wires;
    private @Nullable SimProcess process;
    private int runs;

    /** How often the machine has lost power, and with it all that was still to be sent. */
    int powerCuts;

    /** Sent and received, by all its processes. */
    long frames;

    long bytes;

    /** When all that it has sent will have left. */
    long sendsUntil;

    protected Host(String name, Machine machine, Timeline timeline, Wires wires) {
        this.name = name;
        this.machine = machine;
        this.address = new Address(machine.name, 7400 + machine.hosts.size());
        this.timeline = timeline;
        this.wires = wires;
        machine.hosts.add(this);
        wires.register(address, this);
    }

    /** Null while it is down. */
    public @Nullable SimProcess process() {
        return process;
    }

    public long bytes() {
        return bytes;
    }

    public long frames() {
        return frames;
    }

    /** Does nothing if it runs or has no power. A start that the disk refuses is tried again, as by a supervisor. */
    public void start() {
        if (process != null || !machine.isOn()) {
            return;
        }
        SimProcess fresh = new SimProcess(timeline, this, wires, new ProcessId(machine.name, address.port(), ++runs));
        process = fresh;
        fresh.run(() -> {
            try {
                boot(fresh);
            } catch (IOException e) {
                timeline.trace(() -> "cannot start: " + e);
                kill();
                timeline.after(RESTART_NANOS, this::start);
            }
        });
    }

    public void kill() {
        SimProcess dying = process;
        process = null;
        if (dying != null) {
            dying.die();
            stopped();
        }
    }

    void losePower() {
        kill();
        powerCuts++;
        diskLostPower();
    }

    /** The machine's process table. */
    protected boolean isGone(ProcessId id) {
        return id.host().equals(machine.name)
                && machine.hosts.stream().noneMatch(host -> host.process != null && host.process.id.equals(id));
    }

    /** Assembles the product in a new process, under its loop lock. */
    protected abstract void boot(SimProcess fresh) throws IOException;

    protected abstract void stopped();

    protected abstract void diskLostPower();

    @Override
    public String toString() {
        return name;
    }
}
