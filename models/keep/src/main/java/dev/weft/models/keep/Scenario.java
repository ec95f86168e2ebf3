package dev.weft.models.keep;

/** How far the faults go. */
enum Scenario {
    /** At most one zone's disks are old, empty or given up at a time. Every promise must hold. */
    ASSUMED,
    /** Two zones come back empty, once. No other shard undoes what it saved, and each that loses a write is named. */
    TWO_EMPTY_DISKS,
    /** As {@link #TWO_EMPTY_DISKS}, but the operator accepts the loss before they are back. */
    TWO_ZONES_GIVEN_UP,
    /** Two zones come back on old disks, once. No other shard undoes what it saved. */
    TWO_OLD_DISKS
}
