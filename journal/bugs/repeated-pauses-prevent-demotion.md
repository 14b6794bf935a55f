# Repeated pauses kept a slow node from its demotion

- **Found by** the independent check of request histories.
- **Symptom.** A node that ran 30 of each 180 ms, and stalled for 1 s every 7 s, was never demoted. 13% of all queries stayed slow. Release 0.4.0 demoted it after 3 s.
- **Cause.** A pause excuses a node's delays for 10 s, so that its backlog moves no slots. Each further pause restarted that time.
- **Fix.** A pause within 20 s of the previous one excuses nothing. A stall that most peers report still does.
- **Cost.** Such a node is demoted 10 s later than by 0.4.0.
- **Test.** `repeated_pauses_do_not_extend_the_backlog_period`.
