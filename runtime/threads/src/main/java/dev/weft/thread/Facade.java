package dev.weft.thread;

/**
 * One job's share of {@link ThreadRuntime}. Each method finds the calling Java thread's segment, and hands the work to a
 * part of that segment's own incarnation. The methods are inherited defaults, so that no forwarding method lies on the
 * stack of each parked thread.
 */
interface Facade {
    ProcessParts process();
}
