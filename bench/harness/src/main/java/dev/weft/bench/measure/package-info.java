/** What a run counts and times, in forms that add up across processes. */
package dev.weft.bench.measure;
