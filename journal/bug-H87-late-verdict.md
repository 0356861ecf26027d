# H87: with most racks out, *lost* sometimes takes over 15 s (open)

**How it shows.** With 2 to 6 of 18 racks left and etcd healthy, the verdict usually takes 12 s. In 5 of 36 such outages on real processes it took
longer than the 15 s that are promised, and once 26 s. No answer was wrong. Found by the independent audit, on `7ce544e`.

**The cause** has not been traced, and no fix has been tried. It is what [H36](bug-H36-lone-rack.md) leaves.

**Tests.** `SeveralSurvivors.*` is expected to fail. A few of its 400 simulated outages take 18 s.
