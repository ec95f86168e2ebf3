/** The replicated state machine: who is a member, which epochs are fenced and stable, and the shard map. */
package dev.weft.controller.state;
