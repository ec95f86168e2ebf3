/**
 * Copies an object field by field: with its transient fields rebuilt, its serialisation hooks honoured, and its fields
 * matched by name if the class has changed. Start at {@link dev.weft.values.object.ObjectCodec}, and then
 * {@link dev.weft.values.object.EvolvedCodec}.
 */
package dev.weft.values.object;
