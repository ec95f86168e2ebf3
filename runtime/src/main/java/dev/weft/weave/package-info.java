/**
 * Rewrites application classes as they load, so that plain Java reaches shared objects. {@link dev.weft.weave.Weaver}
 * lists the changes; the code that woven classes call is in {@link dev.weft.objects}.
 */
package dev.weft.weave;
