/** Feeds of changes: the reader's side, which has all the state, and the primaries' side, which has none. */
@NullMarked
package dev.weft.thread.feed;

import org.jspecify.annotations.NullMarked;
