# An explicit `sync` lost every race to a watcher

**Found by** a model, in an upgrade under load.

**How it showed.** Beside a watcher of the same table, `sync` exited with a 409. With a new file every 50 ms and `--every=100ms`, five runs of ten did, each after about 5 s.

**Cause.** A pass that is overtaken begins again, ten times at most, after pauses that grow to a second. It also paused after its own announcement, which is no conflict.
A busy watcher never pauses, so it had a head start each time. Its commit removed the announcement, and the run had to make another.

**Fix.** A single run begins again at once, up to 100 times. Each lost race is another pass's commit, so no pause is needed to break a tie. Files that change under a pass still get ten tries, with pauses, and a watcher is as it was.
In the same scene 20 runs of 20 succeeded, in 0.4 to 4.5 s. The two parts were not measured apart.

We kept a bound because a watcher with other flags can find the table equal to its folder for ever. The error then says to stop it.
To accept a watcher's later pass as the run's own would be wrong: only the run has its caller's word that no job is under way.

**Test.** `TestASingleRunOutlastsAWatcherThatOvertakesItsPasses`.

**A second tester,** a model, ran two loops of `sync` beside a watcher for two minutes. One table was rewritten 294 times under a manifest, and another gained 1,277 files.
All 27 runs succeeded, the longest in 17 s. None of 1,640 answers had half of a job, a row twice or older data than the last, and none lacked what was there when a run that had ended began.
