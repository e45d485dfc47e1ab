"""Gateway logins on plain sockets, for tests that need hundreds at once."""
import socket
import struct


def send_login(port: int, client_id: int, session_name: str = "") -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", port), timeout=10)
    packet = f"L{f'C{client_id}':<6}{'SECRET':<10}{session_name:>10}{0:>20}".encode()
    connection.sendall(struct.pack(">H", len(packet)) + packet)
    return connection


def read_result(connection: socket.socket) -> str:
    with connection, connection.makefile("rb") as stream:
        while header := stream.read(2):
            packet = stream.read(struct.unpack(">H", header)[0])
            if packet[:1] == b"A":
                connection.sendall(b"\0\2Ux")
            elif packet[:1] == b"S":
                return "trades"
            elif packet[:1] == b"+" and packet[1:]:
                return packet[1:].decode()
    return "closed"
