/**
 * Judges a record against the promises. It sees nothing but the record's files. {@link dev.weft.check.judge.Rule} lists
 * what is checked, and {@link dev.weft.check.judge.Timeline} what a fault excuses.
 */
package dev.weft.check.judge;
