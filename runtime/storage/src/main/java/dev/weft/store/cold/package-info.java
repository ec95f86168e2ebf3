/**
 * Moves the values that are not used to files, and reads them back off the loop. Start at
 * {@link dev.weft.store.cold.ColdValues}.
 */
package dev.weft.store.cold;
