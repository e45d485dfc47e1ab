Superseded by [gateway-logins.md](gateway-logins.md).

# A later packet on an old connection rejects the newest login

Found by an independent tester (a model) of [the standby connection's fix](bug-standby-connection-repeats-orders.md), which introduced it. Open.

## How it showed

Two gateways paused. A member logged in on one, 2 s later on the other, and then sent a heartbeat on the first connection. The old login stayed, and the newest was
rejected. The tester also saw it on one paused gateway with 1,500 queued logins.

## Cause

The upper bound of a login's time is the arrival of the last byte that the gateway read with the Login Request.

## Failed attempt

Reading only the Login Request does not help, because Linux merges queued segments and keeps the last timestamp. In an experiment, 49 bytes were followed by 3 more after 1 s,
and `recvmsg` dated the first 49 at 1.0003 s.

The socket therefore looks like a standby connection whose Login Request arrived with the heartbeat. Any earlier date lets an older login supersede that one and repeat
its orders, whereas the rejection costs a new connection.

## Tests

`gateway/later_packet_redates_old_login` is expected to fail.
