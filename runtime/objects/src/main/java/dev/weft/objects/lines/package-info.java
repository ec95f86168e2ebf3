/**
 * Lets code in a shared object log and count without reaching outside it. A line that is off is dropped, and any other is put off
 * until the releases before it are saved. Start at {@link dev.weft.objects.lines.LineSite}.
 */
package dev.weft.objects.lines;
