/**
 * What the rest of the runtime knows of the cluster: the {@link dev.weft.membership.View} that the controllers have
 * agreed, and this process's {@link dev.weft.membership.Membership} of it. The subpackages implement both.
 * {@code docs/internals/membership.md} has the protocol as a whole.
 */
package dev.weft.membership;
