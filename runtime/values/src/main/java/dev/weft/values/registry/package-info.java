/**
 * Decides which codec writes each class and reads each saved type, or that none may. Start at
 * {@link dev.weft.values.registry.CodecRegistry}.
 */
package dev.weft.values.registry;
