/**
 * What the class files of an application say about its classes, without loading any. Start at
 * {@link dev.weft.weave.hierarchy.Hierarchy}.
 */
package dev.weft.weave.hierarchy;
