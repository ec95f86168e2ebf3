/**
 * A member's side of leases, eviction and fencing, the view that it works from, and the messages that members and
 * tools exchange with the controllers. {@code docs/internals/membership.md} has the protocol as a whole.
 */
package dev.weft.membership;
