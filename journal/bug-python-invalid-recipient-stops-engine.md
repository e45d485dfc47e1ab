# In Python, a negative recipient stopped the engine

**Found by** an independent tester (a model).

**How it showed.** `send_message(-1, ...)` raised `TypeError`, although the guide promises a false result. A member's order can choose that value, and the exception stops every copy.

**Cause.** The binding converted the argument to `uint32_t` before the library's check.

**Fix.** Any int outside that range is an invalid recipient. A deadline of `set_timer` beyond 64 bits had the same mistake, and is clamped. Other types still raise, and so does a `timer_id` out of range, for which no substitute is right.

**Cost.** None.

**Tests.** `engine/python_invalid_recipient_stops_engine`, and `test_out_of_range_ints_do_not_raise` of the Python package.
