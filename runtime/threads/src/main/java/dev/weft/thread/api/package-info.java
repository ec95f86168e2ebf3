/**
 * The two interfaces between the thread runtime and the application's side. Woven code calls
 * {@link dev.weft.thread.api.Threads}, and the runtime calls back through {@link dev.weft.thread.api.Application}.
 */
package dev.weft.thread.api;
