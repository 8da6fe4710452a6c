"""Writes the files of a stopped cluster into an archive."""

import tarfile
import tempfile
from contextlib import closing, contextmanager
from pathlib import Path

from harness import Cluster, ports


@contextmanager
def archive_cluster(archive_path, copies, extra_names=(), server_count=2):
    """Yields a cluster that the caller starts, fills and stops."""
    # The archived records name these ports, so they lie outside the range that tests use.
    ports.BASE_PORTS = range(9900, 9901)
    with tempfile.TemporaryDirectory() as directory:
        with closing(Cluster(Path(directory) / "cluster", server_count, copies)) as cluster:
            yield cluster
        with tarfile.open(archive_path, "w:xz") as archive:
            members = [*cluster.servers, *cluster.etcd_members]
            for name in [*(f"{member.name}/data" for member in members), *extra_names]:
                archive.add(
                    cluster.directory / name, name,
                    filter=lambda member: None if member.name.endswith("wal/0.tmp") else member,
                )
