/**
 * Loads an application, and rewrites its classes so that plain Java reaches shared objects.
 * {@link dev.weft.weave.AppLoader} does that for a node, and {@link dev.weft.weave.Transformer} for a user's own JVM.
 * {@link dev.weft.weave.rewrite.Weaver} lists the changes, and the code that woven classes call is in
 * {@code dev.weft.objects.hooks}.
 */
package dev.weft.weave;
