/**
 * What a copy must know of identity in this process: identity hash codes, the objects in static final fields, and
 * string literals. Woven code reports to it as classes load. Start at {@link dev.weft.values.identity.IdentityHashes}.
 */
package dev.weft.values.identity;
