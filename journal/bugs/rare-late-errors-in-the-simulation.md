# Rare late errors in the simulation

At 14516197, 8 of about 21,500 seeds from 200000 on had no error after 5 s.

One, 202360, was a probe that waited for a borrower which kept freezing. [That is mended](../slow-machines.md#on-100-machines-a-hot-object-never-left).

The other seven fail in the same way with the wait at the primary and the longer searches for an owner taken out. Their clusters are too small for a slow node to excuse a call. They are open.

| seeds | what the trace shows |
| --- | --- |
| 204382, 210364, 215478 | The origin gave the probe up after 4.56 to 4.77 s, not 4, and the error then took over 0.2 s. An early report of progress probably moved the limit |
| 208163, 209980, 216736 | Freezes or lost packets added up, and the origin had not given the probe up after 5 s |
| 221167 | A waiter's node froze for 2.1 s while the controllers had no majority, and lost power 4.7 s after that began. The judge timed it from the freeze |
