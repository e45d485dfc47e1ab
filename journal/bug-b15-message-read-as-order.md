# B15: a slot read reported an addressed message as an order

An independent tester (a model) of the library found it. After `submit_message`, `read_slot` and `fenceline read` gave the same answer as
for an order, although subscribers get a void slot.

The read did not check the decrypted recipient. It now fills `own_message` instead of `own_order`; Python and the command call it `message`.
A recipient inside `own_order` was rejected, because existing programs would still take the message for an order.

The cost is that Python's `SlotContent` has a sixth field, which breaks code that unpacks five.

Tests: `ReadTest.AddressedMessageIsNoOrder` and the regression test `library/read_slot_message_as_order`.
