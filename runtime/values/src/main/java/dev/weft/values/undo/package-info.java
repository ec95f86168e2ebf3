/**
 * Compares a live body with its last state field by field, to undo some fields or to save only some. Start at
 * {@link dev.weft.values.undo.BodyFields}.
 */
package dev.weft.values.undo;
