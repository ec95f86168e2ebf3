package dev.weft.placement;

/**
 * Where a process runs.
 *
 * @param zone empty if it has been given none
 */
public record Location(String machine, String zone) {}
