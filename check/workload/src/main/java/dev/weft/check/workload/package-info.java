/**
 * The application that {@code weft check} runs: shared objects that make a broken promise visible, and clients that
 * record what they see. Nothing here judges. Plans and waits touch nothing outside their objects, so the runtime may
 * overlap their saves.
 */
package dev.weft.check.workload;
