/**
 * Finds the objects whose timers are due. The timers themselves are in each object's state; see {@link
 * dev.weft.spi.TimerOwner}. Start reading at {@link dev.weft.timers.TimerScheduler}.
 */
@NullMarked
package dev.weft.timers;

import org.jspecify.annotations.NullMarked;
