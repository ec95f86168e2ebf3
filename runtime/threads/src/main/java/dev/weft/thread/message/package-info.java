/**
 * What the thread runtimes of two members say to each other, and the values that those messages carry.
 * {@link dev.weft.thread.message.Message} lists them all. A new message needs a record and a tag there, and a case in
 * {@code Wiring.receive}.
 */
package dev.weft.thread.message;
