# B9: the second cluster of a poller got no renewals

An independent tester (a model) of the library found it. With leased clients of two clusters on one `Poller`, the session in
the second cluster closed as `lease_expired` 11 s after its opening, while it traded.

The poller had one `Lease`, whose renewals went only to the log of its oldest session. It now has one per cluster, as it
already had for shared links. That also keeps the released sessions of the two clusters apart. The fix costs one key per cluster.

The regression test `library/lease_two_clusters` shows it.
