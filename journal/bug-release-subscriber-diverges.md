# A subscriber of 0.2.0 misread the new log

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

Against nodes with the new lease renewals, `tail` of 0.2.0 exited 0 with 934 of 1,400 orders, 466 of them in wrong
slots.

## Cause

The log had a new kind of entry while the wire protocol was still version 2.

## Fix

The wire protocol is version 3, so an old peer is told to run the same release.

## Cost

Clients and subscribers need the new library.

## Tests

The link tests of `tests/unit/net/link_establishment_test.cpp` refuse a peer of another version.
