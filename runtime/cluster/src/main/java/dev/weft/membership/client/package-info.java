/**
 * Talks to the controllers. {@link dev.weft.membership.client.MembershipClient} joins, keeps a member's lease and view,
 * and joins again after an eviction. {@link dev.weft.membership.client.Admin} serves tools.
 */
package dev.weft.membership.client;
