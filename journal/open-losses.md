# The 30 lost writes and wrong answers of 0.6.0

Case-by-case fixes had stalled, so we looked for a rule for each cause. This is where each bug stands. *Narrowed* means that a rule was built, and closes a part.
*Impossible* means that two runs look the same to the runtime and need opposite answers. That is an argument about this design, which sees writes and no reads.

## Lost writes

| bug | stands | by |
| --- | --- | --- |
| [`kept-argument`](bugs/kept-argument.md) | closed | The end of the lender's call says which copies may change |
| [`task-signals-at-each-step`](bugs/task-signals-at-each-step.md) | closed for sends; the rest is the bug below | Save before every send |
| [`signal-inside-a-sort`](bugs/signal-inside-an-update.md) | closed | Sort a copy, or refuse the signal |
| [`clone-drops-a-carried-value`](bugs/clone-drops-a-carried-value.md) | closed | A clone gets the carried values |
| [`removed-field-beside-a-transient`](bugs/removed-field-beside-a-transient.md) | closed | The value is carried |
| [`call-signals-before-its-save`](bugs/call-signals-before-its-save.md) | attempted, narrowed | Counters and I/O are still rationed, or a batch takes quadratic time |
| [`callback-signals-before-its-store`](bugs/callback-signals-before-its-store.md) | attempted, narrowed | Left: tasks' signals, large loops, concurrent attachments, constructors and rolls |
| [`failed-calls-task-elsewhere`](bugs/failed-calls-task-elsewhere.md) | closed for futures; impossible for threads | A task fails with the call that keeps its future |
| [`kept-listener`](bugs/kept-listener.md) | narrowed; the rest is impossible | Values are followed into any wrapper |
| [`unseen-change-from-outside`](bugs/unseen-change-from-outside.md) | narrowed; [impossible](only-a-hold-is-undone.md#two-neighbours-that-stay-limits) for a kept pointer | Native methods get copies of arrays |
| [`unchecked-edit-of-keys`](bugs/unchecked-edit-of-keys.md) | narrowed; impossible at a load | Sums of keys in arrays and lists. The check catches the rest |

## Wrong answers

| bug | stands | by |
| --- | --- | --- |
| [`refused-call-gives-back-twice`](bugs/refused-call-gives-back-twice.md) | closed | A refused call may not change the undone fields again |
| [`http-unmasks-a-class`](bugs/http-shows-what-jackson-hides.md) | closed | The list says what is safe |
| [`finally-of-a-later-permit`](bugs/finally-of-another-permit.md), [`flag-after-a-helper`](bugs/flag-after-a-helper.md) | both closed | In doubt, the permit stays taken |
| [`constructors-setting-is-lost`](bugs/constructors-setting-is-lost.md) | closed | It is refused |
| [`jdk-interrupt-merges`](bugs/jdk-interrupt-merges.md) | closed | The thread puts its watch back |
| [`callback-reads-a-stale-copy`](bugs/callback-reads-a-stale-copy.md) | attempted, narrowed | The lender says when the thread comes back. Left: other threads' changes |
| [`queue-in-a-static`](bugs/queue-in-a-static.md) | attempted, narrowed | Queues are put back in place. Left: a blocked thread, and a ring's iterators |
| [`half-a-hold`](bugs/half-a-hold.md) | attempted; impossible | [Waiting](attempts/waiting-for-the-release.patch) failed correct programs |
| [`handler-outside-the-block`](bugs/handler-outside-the-block.md) | attempted; impossible | The fix lost writes, and was taken back |
| [`scans-late-job-reaches-the-object`](bugs/scans-late-job-reaches-the-object.md) | attempted, narrowed | [The full rule](attempts/scans-copy-is-never-a-handle.patch) gave stale answers |
| [`used-interrupt-comes-back`](bugs/used-interrupt-comes-back.md) | impossible | A library's wait takes the same steps |
| [`upgrade-without-a-machine`](bugs/upgrade-without-a-machine.md) | impossible | An old disk looks the same |
| `constructor-runs-twice`, `added-to-string`, `constant-with-an-array`, `transients-in-a-full-heap`, `hook-sees-an-old-order`, `load-makes-a-deleted-key` | all six [impossible](bugs/wrong-answers-with-no-fix.md) | |

So 11 are off the list, and 6 lost writes and 13 wrong answers stay, each with its marked test. The fixes' own [second triggers](bugs/second-triggers.md) gave nine more bugs, which are fixed.
