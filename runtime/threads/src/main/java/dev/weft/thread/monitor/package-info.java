/**
 * Entering, leaving, waiting on and notifying a monitor, on its object's owner.
 */
package dev.weft.thread.monitor;
