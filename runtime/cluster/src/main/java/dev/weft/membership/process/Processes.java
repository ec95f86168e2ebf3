package dev.weft.membership.process;

/** A host's process table, real or simulated. */
public interface Processes {
    /** True only if the process ran on this host and will never run another instruction. False when in doubt. */
    boolean isGone(ProcessId process);
}
