/** What members and controllers do, and the judge that watches them. Start at {@link dev.weft.models.keep.protocol.Member}. */
package dev.weft.models.keep.protocol;
