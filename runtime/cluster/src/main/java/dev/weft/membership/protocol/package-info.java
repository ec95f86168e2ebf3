/**
 * The messages that members and tools exchange with the controllers, and the view that those carry. Start at
 * {@link dev.weft.membership.protocol.ToController} and {@link dev.weft.membership.protocol.FromController}.
 */
package dev.weft.membership.protocol;
