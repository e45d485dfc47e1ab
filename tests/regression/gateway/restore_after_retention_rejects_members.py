"""After retention and a restore, the gateways must serve exactly the kept and the new messages.

Retention has removed slot 1, and the restore abandons messages that both gateways have indexed. One
runs through the restore, and one is stopped. --control sets no retention rule.
"""
from cluster_harness import SMALL, Cluster, run_checked, wait_until
from fenceline import Client
from gateway_support import (
    Gateway,
    Member,
    add_drop_copy,
    decode_drop_copy,
    run_admin,
    write_logins,
)
from site_restore import restore_cluster
from verdict import IS_CONTROL, fail_setup, fail_test, finish

ENGINE_ID = 9


def send_messages(cluster: Cluster, *payloads: bytes) -> None:
    with Client(cluster.dir, ENGINE_ID, timeout=60) as engine:
        for payload in payloads:
            engine.submit_message(1, payload)
        engine.commit(b"an order, which commits after the messages")


def replay_stream(port: int, username: str, last_payload: bytes) -> Member:
    """Logs in at number 1 until a replay reaches the message `last_payload`."""
    members: list[Member] = []

    def has_last_message() -> bool:
        if not members or members[-1].is_closed:
            members.append(Member(port, username, 1, login_timeout=30))
        if "raise first_slot" in "".join(members[-1].debug_texts):
            fail_test(f"expected Login Accepted for {username}; got {members[-1].describe_state()}")
        return any(text.endswith(last_payload) for text in list(members[-1].messages.values()))

    if not wait_until(has_last_message, 60):
        fail_test(f"{username} did not get {last_payload!r}: {members[-1].describe_state()}")
    members[-1].log_out()
    return members[-1]


def replay_payloads(gateway: Gateway, last_payload: bytes) -> list[list[str]]:
    """Returns the engine messages of client 1 on the order port, and those in its drop copy."""
    member = replay_stream(gateway.order_port, "C1", last_payload)
    drop_copy = replay_stream(gateway.feed_port, "FIRM", last_payload)
    return [
        [text.decode() for text in member.messages.values()],
        [message[-1] for message in decode_drop_copy(drop_copy) if message[0] == "M"],
    ]


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "messages"}, engines=[ENGINE_ID])
    add_drop_copy(cluster.dir, "FIRM", [1])
    gateways = [Gateway(cluster, index) for index in range(2)]
    send_messages(cluster, b"removed")
    cluster.submit(3000, 8000, timeout=60)
    send_messages(cluster, b"indexed")
    for gateway in gateways:
        replay_payloads(gateway, b"indexed")
        # A stop stores the index, so that retention cannot pass the file's position.
        gateway.stop_process()
        gateway.start_process()
    if not IS_CONTROL:
        run_admin(cluster, "set-retention", "--max-bytes", "12MB", "--force")
        if wait_until(lambda: (cluster.status().get("first_slot") or 0) > 2, 60) is None:
            fail_setup("retention did not remove slot 1")
    send_messages(cluster, b"kept")
    backup_path = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup_path)
    send_messages(cluster, b"abandoned 1", b"abandoned 2")
    for gateway in gateways:
        replay_payloads(gateway, b"abandoned 2")
        gateway.stop_process()
    gateways[0].start_process()
    replay_payloads(gateways[0], b"abandoned 2")
    restore_cluster(cluster, backup_path)
    send_messages(cluster, b"new")
    gateways[1].start_process()

    expected = ["removed", "indexed", "kept", "new"]
    streams = [stream for gateway in gateways for stream in replay_payloads(gateway, b"new")]
    finish(streams == [expected] * 4, f"expected {expected} in each stream; got {streams}")
