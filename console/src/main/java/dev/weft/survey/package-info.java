/**
 * Puts members' answers together into lists of threads and locks, stitched stacks and deadlocks.
 *
 * <p>A {@link dev.weft.survey.Surveyor} keeps the connections, and each {@link dev.weft.survey.Survey} is one look at
 * the cluster. The reports are records whose fields are the JSON that commands print and the console serves. Each has a
 * {@link dev.weft.survey.Coverage}, which says whose answers are missing.
 */
package dev.weft.survey;
