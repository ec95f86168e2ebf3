/** The budget of a node's memory, in which its copies and the layers above count their bytes. */
package dev.weft.store.memory;
