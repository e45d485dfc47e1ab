"""Re-keying a member by the documented commands re-enables its revoked key, and reports success.

`keygen` prints the existing key without a notice, and `add-client --replace-key` accepts the key
that it is to replace. With --control the member deletes its key file before the second `keygen`.
"""
import shutil

from cluster_harness import Cluster, run_checked
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    member_directory, leaked_directory = cluster.root / "member", cluster.root / "leaked-copy"
    member_directory.mkdir()
    shutil.copy(cluster.dir / "cluster.toml", member_directory)
    public_key = run_checked(cluster, "keygen", "--client", 101, dir=member_directory).strip()
    run_checked(cluster, "admin", "add-client", "--client", 101, "--public-key", public_key)
    shutil.copytree(member_directory, leaked_directory)
    run_checked(cluster, "admin", "revoke-client", "--client", 101)
    if cluster.submit(client=101, dir=leaked_directory, timeout=3)[0] == 0:
        fail_setup("client 101 trades after revoke-client")

    if IS_CONTROL:
        (member_directory / "keys/client-101.key").unlink()
    keygen_result = cluster.run("keygen", "--client", 101, dir=member_directory)
    print("keygen:", keygen_result)
    result = cluster.run(
        "admin",
        "add-client",
        "--client",
        101,
        "--replace-key",
        "--public-key",
        keygen_result[1].strip(),
    )
    exit_code, acknowledgments, _ = cluster.submit(client=101, dir=leaked_directory, timeout=3)
    finish(
        exit_code != 0,
        f"expected the revoked key to stay locked out after --replace-key; got {result} from the "
        f"command, and acknowledgments {acknowledgments.strip()!r} for the revoked key",
    )
