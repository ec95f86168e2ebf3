/**
 * The commands that become a long-running process: a node, a controller, a whole machine, the console, or an
 * application. Start at {@link dev.weft.cli.process.NodeCommand}.
 */
package dev.weft.cli.process;
