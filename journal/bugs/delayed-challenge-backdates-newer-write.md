# A delayed challenge backdated the newer write

Found by simulation seed 94784. It affects only the 400 ms rule for clients that do not confirm their writes, behind a proxy that hides their close.

An owner lowers a write's arrival to the time of its challenge minus the age that the entry node reports, so that no delay makes an old write look young.
That lower bound was also stored as the arrival of the applied write. A challenge that took 645 ms thus moved a write that was 830 ms newer to within the tolerance of an abandoned one, which then committed.

A write now keeps both bounds: the lower one is compared with newer writes, and the upper one with older ones.
A first guess, that the newer write had been forgotten before the older one stated its age, did not change the seed's result and was dropped.
The seed is in `regression_seeds_keep_every_guarantee`.
