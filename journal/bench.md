# Timing `peak` without hiding half of each plan

**Problem.** A plan's latency leaves out the quote's delay, and a second process serves that delay. That process does not
know when a plan has reached its quote.

| option | cost | verdict |
| --- | --- | --- |
| answer at "due + delay" | none | the way out overlaps the delay. A 100 ms queue at the hottest facility shows only for the 1.3% of plans whose delay is under 50 ms |
| read a clock in `Quote` | none in hops | a clock read may have to wait for unsaved writes, and two machines' clocks disagree |
| the second process waits at the quote for each plan | one more hop on 9.1 | exact, but no longer the workload |
| the same for one plan in eight | 1.2% more hops | chosen: about 50,000 exact samples a minute at 7,700 plans/s |

The options were weighed on paper; only the last was built. The other seven plans in eight still give a lower bound, and
each percentile is the worse of the two, so the sample cannot flatter.

**One generator for Weft and its peer.** It sees a system through one small interface, so a ratio compares systems and
not drivers. It lives outside the application's jars, and so is not woven.

**Cancels are never answered.** A lost interrupt then shows as a plan that never ends, and cannot be covered up by a
quote that comes later.
