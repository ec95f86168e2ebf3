/**
 * The stored format's vocabulary: tags, strings, primitives, the description of a type, and the limits. Nothing here
 * looks at an application's classes, and nearly all of it is on users' disks. Start at
 * {@link dev.weft.values.format.Tag} and {@link dev.weft.values.format.TypeLayout}.
 */
package dev.weft.values.format;
