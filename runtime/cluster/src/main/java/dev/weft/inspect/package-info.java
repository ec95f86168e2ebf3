/**
 * What tools may ask a member about its threads and locks, and the member's end of that conversation.
 *
 * <p>A tool is not a member. It holds no lease and nobody waits for it, so it can neither cause an eviction nor hold up
 * a barrier. {@link dev.weft.inspect.Query} lists the questions; the other records are rows of the answers.
 */
package dev.weft.inspect;
