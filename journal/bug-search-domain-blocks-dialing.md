# One failing search domain blocked every new link

Found by an independent tester (a model). With SERVFAIL for an earlier domain of the search list, or with `.` in the list, `getent`
resolved all names and no client could connect.

**Cause.** c-ares 1.18.1 continues its search only after NXDOMAIN or an empty answer, and turns the root domain into `name..`. The
same branch skipped `/etc/hosts` after a DNS error with `hosts: dns files`.

**Options.**

- `getaddrinfo` on a thread, after a failure. It cannot be cancelled, and needs a thread for each slow name.
- Dial the last known address. That does not help a new process.
- Walk the list in `NameLookup` (chosen). One channel reads the configuration. Each query then gets a channel with one source and an
  empty search list, so `/etc/hosts` sees only the unexpanded name.

A timeout ends the DNS queries, as in glibc. Otherwise silent servers would cost 7 s for each domain.

`plan_queries` relies on `ares_save_options` returning the system's settings, as Debian 12's version does. Check that when the
dependency changes; the test below covers it.

**Test.** `network/search_domain_blocks_dialing` has five cases. With 0.3.0 only the one with NXDOMAIN passes.
