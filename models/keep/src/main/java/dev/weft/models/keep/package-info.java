/**
 * A seeded crash model of the protocol in {@code journal/keep.md}, whose rules the comments name by number. This package
 * drives it with load and faults; start at {@link dev.weft.models.keep.Run}. There are no clocks or leases, so any step may be
 * put off for any time.
 */
package dev.weft.models.keep;
