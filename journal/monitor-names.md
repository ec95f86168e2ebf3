# Naming monitors in call chains

**Problem.** A call chain named each monitor by `Ref.hash`, which is unkeyed and invertible. A few lines of script found two
printable keys with one hash, and a thread that held one then passed for the holder of the other.

**Options.** Carrying whole refs is exact, but adds up to 4 KB for each held monitor to every call. Asking the owner
about a match puts a message into re-entry. An unkeyed cryptographic hash needs 128 bits to rule out a birthday search.

**Chosen.** SipHash-1-3 under a key made from the cluster's secret. Calls keep their size, and `Ref.hash` still places
shards and orders the store, so no stored data changes. Members must agree on the names, so the wire version rose.
