/**
 * Shared objects on top of logical threads: the public API, and calls as requests and replies. A call leaves through
 * {@link dev.weft.objects.Dispatch} and arrives in {@code Bodies}; {@link dev.weft.objects.ObjectSpace} puts the parts
 * together. This package builds on {@code shared}, {@code barrier} and {@code task}, in that order, and woven code
 * comes in through {@code hooks}.
 */
package dev.weft.objects;
