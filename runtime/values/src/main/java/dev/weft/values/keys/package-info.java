/** Tells which keys of a hash collection may change, and refuses those that have become equal. */
package dev.weft.values.keys;
