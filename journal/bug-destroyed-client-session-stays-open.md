# A destroyed client's leased session opened late and stayed open

Found by an independent tester (a model) of the clients.

**Symptom.** Its opening waited in a replica that was paused for 45 s. The session then opened and never closed, since another client kept the lease alive.

**Cause.** Renewals named a released session for about 30 s, and an opening has no expiry.

**Fix.** A released session whose opening was never acknowledged stays in the regular renewals, until that client opens another session under the lease. The lease keeps
the newest 128, which fit in one renewal. An expiry in the opening would need a new format of the log.

**Cost.** 20 bytes in each renewal for each such session.

**Tests.** `library/destroyed_client_session_stays_open`.
