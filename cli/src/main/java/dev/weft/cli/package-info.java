/** The {@code weft} command: one class for each subcommand, listed in {@link dev.weft.cli.Main}. */
package dev.weft.cli;
