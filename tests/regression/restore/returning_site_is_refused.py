"""A client, subscriber or gateway that has seen a generation refuses every earlier one.

The operator restores a backup at a second site, and the first site then starts again in
generation 0. The consumers restart with the first site's addresses, as after a change of the DNS.
The gateway's cluster directory keeps no state, so it has only its index directory.
With --control they restart with the second site's addresses, and must be served.
"""
import json
import re
import shutil

from cluster_harness import NODES, Cluster, run_checked
from gateway_support import Gateway, write_logins
from restore_helpers import parse_loss_report, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish


def copy_identity(source: Cluster, destination: Cluster) -> None:
    """Makes `destination` an empty site of the cluster `source`, with its own ports."""
    shutil.rmtree(destination.dir)
    shutil.copytree(source.dir, destination.dir, ignore=shutil.ignore_patterns("data"))
    text = re.sub(
        r"(?<=port = )\d+",
        lambda port: str(int(port[0]) - source.base + destination.base),
        (source.dir / "cluster.toml").read_text(),
    )
    (destination.dir / "cluster.toml").write_text(text.replace(source.shm, destination.shm))


with Cluster() as first_site, Cluster() as second_site:
    copy_identity(first_site, second_site)
    first_site.start_all()
    run_checked(first_site, "submit", "--client", 0, input="shared\n")
    run_checked(first_site, "backup", "--output", first_site.root / "backup")
    for node in NODES:
        first_site.kill(*node)
    for node_id in range(5):
        run_checked(second_site, "restore", "--id", node_id, "--input", first_site.root / "backup")
    start_memory_nodes(second_site, range(5))
    report = run_checked(second_site, "admin", "accept-loss", "--keep-unproven")
    generation = parse_loss_report(report)[0]
    second_site.start_all()

    directories = {name: first_site.root / name for name in ("submit", "tail", "gateway")}
    for directory in directories.values():
        shutil.copytree(second_site.dir / "keys", directory / "keys")
        shutil.copy(second_site.dir / "cluster.toml", directory)
    run_checked(first_site, "submit", "--client", 0, input="second\n", dir=directories["submit"])
    run_checked(first_site, "tail", "--no-follow", dir=directories["tail"])
    write_logins(directories["gateway"], {1: "answers"}, feeds=[None])
    gateway_options = ("--threads", 1, "--index-directory", first_site.root / "index")
    gateway = Gateway(first_site, options=gateway_options, directory=directories["gateway"])
    gateway.wait_until_healthy()
    if not gateway.log_in_to_feed(None, 1).wait_for_messages(2):
        fail_setup("the gateway did not serve the second site")
    gateway.stop_process()
    shutil.rmtree(directories["gateway"] / "generations", ignore_errors=True)

    first_site.start_all()
    for directory in directories.values():
        shutil.copy((second_site if IS_CONTROL else first_site).dir / "cluster.toml", directory)
    gateway.start_process()
    members = {"account": gateway.log_in(1), "feed": gateway.log_in_to_feed(None, 1)}
    commands = {
        "submit": first_site.run("submit", "--client", 0, input="x\n", dir=directories["submit"]),
        "tail": first_site.run("tail", "--no-follow", dir=directories["tail"]),
        "tail --generation": first_site.run(
            "tail",
            "--no-follow",
            "--generation",
            generation,
            dir=(second_site if IS_CONTROL else first_site).dir,
        ),
    }
    expected_cause = f"generation {generation} has replaced"
    refusals = {
        **{
            name: member.rejection == "S" and expected_cause in gateway.read_log()
            for name, member in members.items()
        },
        **{
            name: code == 1 and not output and expected_cause in errors
            for name, (code, output, errors) in commands.items()
        },
    }
    successes = [member.is_accepted for member in members.values()]
    successes += [code == 0 for code, _, _ in commands.values()]
    status = json.loads(first_site.run("status", "--json", dir=directories["submit"])[1])
    shown = [site.status().get("generation") for site in (first_site, second_site)]
    shown.append(status.get("replaced_by_generation"))
    expected = [0, generation, None if IS_CONTROL else generation]
    finish(
        all(successes if IS_CONTROL else refusals.values()) and shown == expected,
        f"expected {'service' if IS_CONTROL else 'refusals'} and the generations {expected}; "
        f"got the refusals {refusals}, {sum(successes)} successes and {shown}",
    )
