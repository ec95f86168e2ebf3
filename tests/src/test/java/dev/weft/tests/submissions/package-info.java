/** Submissions, alone and where they meet other features. {@code docs/internals/submissions.md} has the table. */
package dev.weft.tests.submissions;
