"""The blocking Client and Subscriber."""

import tomllib
from array import array
from itertools import islice
from pathlib import Path

import pytest

from fenceline import (
    AddressedMessage,
    Client,
    ErrorCode,
    FencelineError,
    OrderOutcome,
    OrderStatus,
    SessionCloseCause,
    SessionEvent,
    Subscriber,
)


def test_orders_are_delivered_at_their_acknowledged_slots(running_cluster: Path) -> None:
    payloads = [b"\x00\xff%d" % index for index in range(2000)] + [bytes(8192)]
    with Client(running_cluster, 0, max_pending_orders=100) as client:
        slots = [outcome.slot for outcome in client.commit_all(payloads)]
    with Subscriber(running_cluster, slots[0], should_follow=False) as subscriber:
        delivered = [(order.slot, order.payload) for order in subscriber.iterate_orders()]
    assert delivered == list(zip(slots, payloads))


def test_any_bytes_like_object_is_a_payload(running_cluster: Path) -> None:
    with Client(running_cluster, 0) as client:
        outcomes = client.commit_all([array("H", [0x6261]), memoryview(b"a-b")[::2]])
        assert [client.read_slot(outcome.slot).payload for outcome in outcomes] == [b"ab"] * 2
        with pytest.raises(TypeError, match="payload 1 has the type int"):
            client.commit_all([b"a", 5])  # type: ignore[list-item]


def test_state_directory_supplies_the_latest_generation(
    running_cluster: Path, tmp_path: Path
) -> None:
    cluster_id = tomllib.loads((running_cluster / "cluster.toml").read_text())["cluster_id"]
    (tmp_path / "generations" / cluster_id).mkdir(parents=True)
    (tmp_path / "generations" / cluster_id / "99").touch()
    with pytest.raises(FencelineError, match="generation 99"):
        Client(running_cluster, 0, state_directory=tmp_path).wait_until_ready()


def test_client_continues_after_reconnect(running_cluster: Path) -> None:
    with Client(running_cluster, 0) as client:
        assert client.get_generation() is not None
        client.reconnect()
        assert client.commit(b"a").status is OrderStatus.COMMITTED


def test_new_iterator_continues_a_long_stream(running_cluster: Path) -> None:
    with Client(running_cluster, 1) as client:
        slots = [outcome.slot for outcome in client.commit_all([b"x"] * 20_000)]
    with Subscriber(running_cluster, slots[0], should_follow=False) as subscriber:
        orders = [*islice(subscriber.iterate_orders(), 10), *subscriber.iterate_orders()]
    assert [order.slot for order in orders] == slots


def test_read_only_client_does_not_disturb_the_session(running_cluster: Path) -> None:
    with Client(running_cluster, 2) as client:
        slot = client.commit(b"first").slot
        with Client(running_cluster, 2, is_read_only=True) as reader:
            assert reader.read_latest_slot() == slot
            assert reader.read_slot(slot).payload == b"first"
            assert reader.read_slot(slot).client_id == 2
            with pytest.raises(FencelineError) as raised:
                reader.read_slot(slot + 1)
            assert raised.value.code is ErrorCode.NOT_FOUND
        assert client.commit(b"second").status is OrderStatus.COMMITTED
    with Client(running_cluster, 3) as other_client:
        content = other_client.read_slot(slot)
    assert (content.client_id, content.payload) == (None, None)


def test_restarted_client_resumes_and_supersedes_its_predecessor(running_cluster: Path) -> None:
    with Client(running_cluster, 4) as old_client:
        last_slot = old_client.commit_all([b"a", b"b"])[-1].slot
        with Client(running_cluster, 4, should_resume=True) as client:
            assert client.wait_until_ready() == 2
            assert client.read_order_history(2) == [(2, last_slot, 1)]
            assert old_client.commit(b"stale").status is OrderStatus.REFUSED
            assert client.commit(b"c").order_number == 3


def test_subscriber_sees_a_session_close(running_cluster: Path) -> None:
    with Client(running_cluster, 5) as client:
        slot = client.commit(b"a").slot
        assert client.close_session()
    with Subscriber(running_cluster, slot + 1, should_follow=False) as subscriber:
        (event,) = subscriber.iterate_events()
    assert isinstance(event, SessionEvent)
    assert (event.client_id, event.is_open) == (5, False)
    assert event.cause is SessionCloseCause.CLOSED_BY_CLIENT


def test_addressed_message_is_no_order(running_cluster: Path) -> None:
    outcomes: list[OrderOutcome] = []
    with Client(running_cluster, 5, on_outcome=outcomes.append) as client:
        client.submit_message(3, b"fill")
        assert client.flush()
        assert client.abort_session()
    with Subscriber(running_cluster, outcomes[0].slot, should_follow=False) as subscriber:
        (order,) = subscriber.iterate_orders()
    assert (order.is_void, order.payload) == (True, b"")
    assert order.message == AddressedMessage(recipient_id=3, order_number=1, payload=b"fill")


def test_lease_of_a_client_that_stops_polling_expires(running_cluster: Path) -> None:
    with Client(running_cluster, 5, has_lease=True) as client:
        slot = client.commit(b"a").slot
        with Subscriber(running_cluster, slot + 1, timeout=60) as subscriber:
            event = next(subscriber.iterate_events())
        assert isinstance(event, SessionEvent)
        assert (event.client_id, event.cause) == (5, SessionCloseCause.LEASE_EXPIRED)
        outcome = client.commit(b"late")
    assert outcome.status is OrderStatus.REFUSED
    assert "lease of client 5 expired" in outcome.reason


def test_exception_from_on_outcome_loses_no_outcome(running_cluster: Path) -> None:
    order_numbers = []

    def record_and_raise(outcome: OrderOutcome) -> None:
        order_numbers.append(outcome.order_number)
        if outcome.order_number == 1:
            raise KeyError

    with Client(running_cluster, 6, on_outcome=record_and_raise) as client:
        with pytest.raises(KeyError):
            client.commit_all([b"a", b"b", b"c"])
        assert client.flush()
    assert order_numbers == [1, 2, 3]


def test_stopped_cluster_refuses_orders_and_times_out(stopped_cluster: Path) -> None:
    client = Client(stopped_cluster, 0, timeout=0.2)
    assert client.commit(b"a").status is OrderStatus.REFUSED
    with pytest.raises(FencelineError) as raised:
        client.read_latest_slot()
    assert raised.value.code is ErrorCode.TIMEOUT
    with pytest.raises(FencelineError, match="no session within 0.2 s"):
        client.wait_until_ready()
    with pytest.raises(FencelineError, match="no event within 0.2 s"):
        next(Subscriber(stopped_cluster, timeout=0.2).iterate_orders())


def test_invalid_arguments_name_their_cause(stopped_cluster: Path) -> None:
    with pytest.raises(FencelineError, match="cluster.toml"):
        Client(stopped_cluster / "missing", 0)
    with pytest.raises(FencelineError, match="client-999"):
        Client(stopped_cluster, 999)
    with pytest.raises(FencelineError, match="slots start at 1"):
        Subscriber(stopped_cluster, 0)
    client = Client(stopped_cluster, 0)
    with pytest.raises(FencelineError, match="1 to 8192"):
        client.submit(b"")
    client.close()
    with pytest.raises(FencelineError, match="closed"):
        client.submit(b"a")


def test_infinite_timeout_does_not_expire(stopped_cluster: Path) -> None:
    client = Client(stopped_cluster, 0, timeout=float("inf"))
    client.submit(b"a")
    assert not client.flush(0.05)
