/**
 * The commands that ask the members about their threads and locks, or act on one thread. Start at
 * {@link dev.weft.cli.survey.SurveyCommand}.
 */
package dev.weft.cli.survey;
