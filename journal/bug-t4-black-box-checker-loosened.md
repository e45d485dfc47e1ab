# T4: two changes to the black-box checker were never reviewed

A review noticed that `a1b62ef` removed two reports after runs had failed. A model that had not written it then checked it. Both
changes had a valid reason, and both accepted too much.

| Change | What it also accepted | Now |
|---|---|---|
| A client may open a second session if the first expired before it was confirmed | Every expiry allowed one more session, at any later time. A client could trade, lose its lease and reopen silently. Each deliberate crash hid one later move that the stream showed as a new session | The extra session must directly follow the expiry of a session without a slot. It counts as a lost lease, which only a partition of the client justifies |
| Another recorder's stream may have an order that is still pending | One pending order excused every order that its client had submitted, refused ones included. Such a run still failed, but only for P5 | A client's last order in the other stream must itself be pending |

The record cannot tell an unconfirmed session from a confirmed one that never traded, so both get the first exception.

**Cost.** None; only the checker changed.

**Tests.** The planted violations `ConfirmedSessionReopensAfterExpiry`, which `a1b62ef` had listed as a correct run, and
`MoveShownAsCloseAfterEarlierExpiry`. In `BlackBoxCheckerTest`: `UnconfirmedSessionMayExpireOnlyWhileItsClientIsCutOff` and
`PendingOrderInALongerStreamIsLateAndNotForged`.
