/**
 * Carries a callback's changes to its arguments and captured values back to the originals. Both sides of the call know each object
 * by its number in the request, and find what has changed by comparing. Start at {@link dev.weft.values.lending.LentValues}.
 */
package dev.weft.values.lending;
