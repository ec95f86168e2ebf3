# A `finally` for one permit freed all that the call had handed on (narrowed)

A model's test found it (`record4/03`). 0.5.0 has it too.

**How it showed.** A loop handed permits to jobs, inside a `try` whose `finally` released another permit. After a crash the semaphore had 6 of 3.

**Cause.** A semaphore is known by its field's name, and one in a variable matches any. `PermitFinallys` asked only whether some `finally` on the stack releases that name.

**Fix.** Each release serves one acquisition. The call keeps its open ones, and a new permit counts as borrowed only if the releases on the stack can be paired with it as well as with those.
A release with a count serves several of one semaphore object.

**Not chosen.** Counting the earlier acquisitions in the bytecode takes `if (!s.tryAcquire()) s.acquire();` for two.

**Left open,** as `finally-of-a-later-permit`. The first acquisition gets the release, even if that is meant for a later one. Telling them apart needs the value of a variable, which a stack walk does not give.
The releases of a later `finally` of the method also count as spare ones. Those in both arms of an `if` did, until [one-release-counts-twice](one-release-counts-twice.md).

**Tests.** `ReleasingFinallysTest.andIfTheReleaseIsForAnEarlierPermit`, four more forms that must still free their permits, and `orForALaterOne`, which is expected to fail.

**Cost.** A few small lists for each `acquire` under a `finally`. Of the permits that a loop takes and a loop releases one by one, none is freed, as before.

## Closed: a release goes to the permit that it names

A release now yields to any later acquisition that it may be for. If it names that one's semaphore by the same expression, it is that one's. If it could be either's, neither permit is freed, unless they turn out to be of one semaphore.

**Not chosen.** Freeing only a permit that one method takes from a final field and releases with no condition would delete most of `ReleasingFinallys`. But `if (taken) release()`, a resource and a helper are ordinary Java, and each failover would then leak their permits.
