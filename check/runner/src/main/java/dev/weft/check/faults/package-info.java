/**
 * Faults, injected from outside with signals, files, packet filters and mounts. Weft itself has no hooks for them.
 * {@link dev.weft.check.faults.Nemesis} decides which and when, and {@link dev.weft.check.faults.Injector} does them.
 */
package dev.weft.check.faults;
