# The note of an interrupted `commit_all` omitted one order

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

Resubmitting the payloads beyond the note's count doubled an order after 10 of 44 interrupts.

## Cause

The signal handler ran when the native call returned, before Python had stored the order number.

## Fix

The native call stores it. A cancelled asyncio call gets no note, since its other payloads still follow.

## Cost

None.

## Tests

`library/python_interrupt_note_undercounts`.
