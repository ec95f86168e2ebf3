/**
 * Code that an object hands to another Java thread, such as an executor's task or a parallel stream's function. It runs
 * as that object's own. Only a parallel stream is part of a hold. Start at {@link dev.weft.objects.task.Tasks}, and then
 * {@link dev.weft.objects.task.TaskRun}.
 */
package dev.weft.objects.task;
