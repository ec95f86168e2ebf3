/**
 * Saves a state of over 256 KB at a cost that follows the change, from the write barrier's reports. Start at
 * {@link dev.weft.values.tracking.ChangeTracker}, and then {@link dev.weft.values.tracking.StateIndex}.
 */
package dev.weft.values.tracking;
