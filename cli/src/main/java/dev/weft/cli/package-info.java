/**
 * The {@code weft} command. {@link dev.weft.cli.Main} lists the subcommands, each of which is one class in a
 * subpackage.
 */
package dev.weft.cli;
