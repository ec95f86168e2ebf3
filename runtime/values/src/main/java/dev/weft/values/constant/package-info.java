/**
 * Keeps a copy of a static final object {@code ==} to the original, by writing the name of its field. Start at
 * {@link dev.weft.values.constant.NamedConstants}.
 */
package dev.weft.values.constant;
