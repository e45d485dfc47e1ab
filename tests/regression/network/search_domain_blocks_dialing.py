"""A client must reach the nodes whose names the system resolves, whatever precedes their domain in
the search list, and whatever precedes /etc/hosts in nsswitch.conf.
"""
import subprocess

from cluster_harness import NODES
from namespace_cluster import NamespaceCluster, get_address, get_host_name, run_shell
from verdict import fail_setup, finish

with NamespaceCluster(uses_names=True) as cluster:
    cluster.start_all()
    for server in cluster.name_servers:
        server.failing_domains = ("failing.test",)
    resolver_path = cluster.root / "resolv.conf"
    server_lines = resolver_path.read_text()
    exit_codes: dict[str, int | None] = {}

    def submit_with_search_list(case_name: str, domains: str) -> None:
        resolver_path.write_text(f"{server_lines}search {domains}\noptions ndots:5\n")
        lookup_command = ["getent", "ahosts", get_host_name("replica", 0)]
        if subprocess.run(lookup_command, capture_output=True).returncode != 0:
            fail_setup(f"{case_name}: the system does not resolve the name")
        exit_codes[case_name] = cluster.submit(client=len(exit_codes))[0]

    submit_with_search_list("NXDOMAIN", "other.test")
    submit_with_search_list("SERVFAIL", "failing.test other.test")
    submit_with_search_list("root domain", ". other.test")

    addresses = dict(cluster.records)
    cluster.records.clear()
    cluster.records.update({f"{name}.other.test": addresses[name] for name in addresses})
    submit_with_search_list("name in a later domain", "failing.test . other.test")

    cluster.records.clear()
    hosts = "".join(f"{get_address(*node)} {get_host_name(*node)}\n" for node in NODES)
    for file_name, text in (("hosts", hosts), ("nsswitch.conf", "hosts: dns files\n")):
        (cluster.root / file_name).write_text(text)
        run_shell(f"mount --bind {cluster.root / file_name} /etc/{file_name}")
    submit_with_search_list("/etc/hosts after DNS", "failing.test")
    finish(
        all(code == 0 for code in exit_codes.values()),
        f"expected exit code 0 from each submit; got {exit_codes}",
    )
