# A logout cut the replay of a stream with messages

Found by an independent tester, which is a model. A member got 11,480 of 400,000 messages, and then an orderly close.

**Cause.** Such a session counted as drained once its own orders had their answers.

**Fix.** Every session that reads the index is drained only once the stream's end at Login Accepted is queued. That covers feed logins with `client` or `drop_copy`.
A removed login gets no more of such a replay. The session's close in the log still waits at most 1 s.

**Test.** `gateway/logout_cuts_replay_with_messages`.
