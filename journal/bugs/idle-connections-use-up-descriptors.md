# Strangers could use up the descriptors, or pause a port

**How it showed.** With a limit of 1,024 open files, idle connections got a healthy client evicted.

**Cause.** A port kept 2,048 unfinished handshakes whatever the limit. It also paused for a second after any error, even one connection's.

**Fix.** Handshakes get at most a quarter of the limit. A port pauses only if every accept of a poll fails, which needs no list of error numbers. Where a number is needed, it no longer comes from an exception's text.

**Test.** `NettyNetworkTest`.
