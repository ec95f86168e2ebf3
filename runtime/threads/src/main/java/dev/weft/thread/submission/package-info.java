/**
 * Submissions: tasks that the cluster stores, and runs until they have ended. {@code docs/internals/submissions.md} has the
 * protocol. Start at {@link dev.weft.thread.submission.Submissions}.
 */
package dev.weft.thread.submission;
