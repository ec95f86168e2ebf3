package dev.weft.check.faults;

/** Whom a fault is aimed at. */
public enum Victim {
    NODE,
    CLIENT,
    /** The leading controller. */
    LEADER,
    /** Another controller. */
    FOLLOWER
}
