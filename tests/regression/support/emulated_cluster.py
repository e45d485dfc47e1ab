"""A cluster whose packets pass through one fenceline-machine-emulator on each host."""
from cluster_harness import BIN
from network_cluster import NetworkCluster, get_address, run_command


class EmulatedCluster(NetworkCluster):
    def create_tunnels(self, *emulator_options: str, congestion_control: str) -> None:
        """Replaces `create_network`. The MTU is 1,500.

        The routes lock `congestion_control`, so a socket that requests an algorithm gets EPERM.
        """
        self.create_network()
        hosts = [(self.get_prefix(host), "eth0", get_address(host)) for host in self.hosts]
        hosts.append(([], "hub", "10.77.0.1"))
        for prefix, device, address in hosts:
            commands = (
                f"address flush dev {device}\n"
                f"address add {address.replace('10.77.', '10.0.')}/24 dev {device}\n"
                "tuntap add tunnel0 mode tun\n"
                f"address add {address}/32 dev tunnel0\n"
                "link set tunnel0 mtu 1500 txqueuelen 10000 up\n"
                f"route add 10.77.0.0/24 dev tunnel0 congctl lock {congestion_control}\n"
            )
            run_command(*prefix, "ip", "-batch", "-", input=commands)
            options = ("--packet-cost-us=0", "--steal-percent=0", *emulator_options)
            self.popen([*prefix, BIN / "fenceline-machine-emulator", *options])
