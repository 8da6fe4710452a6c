"""The servers under test, behind one interface."""

import os
import resource
import dataclasses
import shutil
from abc import ABC, abstractmethod
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Iterator

from driver.cpus import CpuPlan, use_cpus
from driver.network import EmulatedNetwork
from harness import Cluster, MariaDb
from harness.delay_relay import delay_cluster_traffic
from harness.load import PASSWORD, Group, create_accounts, list_account_names
from harness.polling import wait_until
from harness.sql import query_rows

# Added to a peer's limited buffer pool, to match what tenantdb's memtables add to its caches.
WRITE_BUFFER_BYTES = 512 << 20


@dataclass(frozen=True)
class Environment:
    directory: Path
    cpu_plan: CpuPlan
    settings: dict[str, Any]
    cache_bytes: int = 0  # 0 selects tenantdb's defaults, and a buffer pool that holds the data.
    round_trip_ms: float = 0  # Added between tenantdb's servers, and between them and etcd.
    network: EmulatedNetwork | None = None
    gateway_cpus: str = "own"  # Or "server" or "client", whose CPUs the gateways share.

    @contextmanager
    def use_server_host(self, server_index: int) -> Iterator[None]:
        """Processes that start inside the block get that server's CPUs and link."""
        link = self.network.use_server_link(server_index) if self.network else nullcontext()
        with use_cpus(self.cpu_plan.get_server_cpus(server_index)), link:
            yield


class System(ABC):
    """A server that holds the accounts, with a synchronous standby if it has two copies."""

    directory: Path
    port: int

    @abstractmethod
    def list_pids(self) -> list[int]:
        """Returns the first server's process, and then its standby's."""

    def get_pids_by_role(self) -> dict[str, int]:
        return dict(zip(["server", "standby"], self.list_pids()))

    def get_pid(self) -> int:
        return self.list_pids()[0]

    @abstractmethod
    def read_counters(self) -> dict[str, float]:
        """Returns the cumulative checkpoint and compaction work of the first server."""

    @abstractmethod
    def create_accounts(self, group: Group) -> None:
        pass

    def finish_setup(self) -> None:
        """Runs once all accounts exist."""

    @abstractmethod
    def close(self) -> None:
        pass


def start_on_hosts(cluster: Cluster, environment: Environment) -> None:
    """A server pins its event loops within the CPUs that it has when it starts."""
    cluster.start()
    for index, server in enumerate(cluster.servers):
        with environment.use_server_host(index):
            server.restart()
    plan = environment.cpu_plan
    for index, gateway in enumerate(cluster.gateways, len(cluster.servers)):
        cpus = {"own": plan.get_server_cpus(index), "server": plan.get_server_cpus(0),
                "client": plan.get_client_cpus()}
        with use_cpus(cpus[environment.gateway_cpus]):
            gateway.restart()
        if environment.network:
            environment.network.add_local_port(gateway.sql_port)


class TenantDb(System):
    """Accounts start on s0. Clients connect to s0, or with `use_gateway` to a separate gateway."""

    def __init__(
        self, environment: Environment, copies: int, server_count: int = 0,
        use_gateway: bool = False, etcd_member_count: int = 1, gateway_count: int = 1,
    ) -> None:
        self.cpu_plan = environment.cpu_plan
        self.directory = environment.directory
        settings = {"threads": self.cpu_plan.cpus_per_server} | environment.settings
        if environment.cache_bytes:
            settings["storage.block_cache"] = f"{2 * environment.cache_bytes // 3 >> 20}MiB"
            settings["storage.row_cache"] = f"{environment.cache_bytes // 3 >> 20}MiB"
        self.cluster = Cluster(
            environment.directory, server_count=server_count or copies, copies=copies,
            etcd_member_count=etcd_member_count, gateway_count=gateway_count if use_gateway else 0,
            settings=settings,
        )
        self.relay = (
            delay_cluster_traffic(self.cluster, environment.round_trip_ms)
            if environment.round_trip_ms else None
        )
        start_on_hosts(self.cluster, environment)
        self.port = self.cluster.get_member("g0" if use_gateway else "s0").sql_port

    def list_pids(self) -> list[int]:
        return [server.pid for server in self.cluster.servers]

    def get_pids_by_role(self) -> dict[str, int]:
        return super().get_pids_by_role() | {
            "gateway": gateway.pid for gateway in self.cluster.gateways[:1]
        }

    def read_counters(self) -> dict[str, float]:
        metrics = self.cluster.servers[0].read_metrics()
        return {
            "checkpoint_count": metrics["tenantdb_checkpoints_total"],
            "compaction_count": metrics["tenantdb_engine_compactions_total"],
        }

    def create_accounts(self, group: Group) -> None:
        create_accounts(self.cluster, group)

    def close(self) -> None:
        self.cluster.close()
        if self.relay:
            self.relay.close()
        shutil.rmtree(self.cluster.directory)


class TenantDbWithWitness(TenantDb):
    """The standbys' server s2 is killed after the setup, and s1 becomes every account's witness."""

    def __init__(self, environment: Environment, use_gateway: bool) -> None:
        settings = environment.settings | {"replication.rebuild_delay": "24h"}
        super().__init__(dataclasses.replace(environment, settings=settings), 2, 3, use_gateway)
        self.cluster.run("drain", "s1")

    def list_pids(self) -> list[int]:
        return [server.pid for server in self.cluster.servers[:2]]

    def finish_setup(self) -> None:
        self.cluster.run("drain", "s1", "--cancel")
        self.cluster.servers[2].kill()
        wait_until(
            lambda: all(
                account.get("witness") and not account["commits_alone"]
                for account in self.cluster.run_json("status")["degraded_accounts"]
            ),
            "every account has a witness",
        )


class MySql(MariaDb):
    def __init__(self, server_path: str, directory: Path, *server_options: str) -> None:
        self.server_path = server_path
        super().__init__(
            directory, *server_options, "--mysqlx=OFF", "--tls-version=",
            # MySQL 8's defaults. Those of 9.6 raise the commit p99; see journal/baseline.md.
            "--gtid-mode=OFF", "--enforce-gtid-consistency=OFF",
            "--binlog-transaction-dependency-history-size=25000",
        )

    def make_install_command(self, options: list[str]) -> list[str]:
        return [self.server_path, *options, "--initialize-insecure"]


class TunedPeer(System):
    """MariaDB with a durable row binlog, and with two copies a semi-synchronous replica.

    With `mysqld_path`, that MySQL server runs instead, with one copy.
    """

    def __init__(
        self, environment: Environment, copies: int, mysqld_path: str = "",
        use_thread_pool: bool = False,
    ) -> None:
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        cache_bytes = min(8 << 30, memory_bytes // 4)
        if environment.cache_bytes:
            cache_bytes = environment.cache_bytes + WRITE_BUFFER_BYTES
        options = [
            "--log-bin=binlog", "--binlog-format=ROW", "--sync-binlog=1",
            "--innodb-flush-log-at-trx-commit=1", "--innodb-flush-method=O_DIRECT",
            f"--innodb-buffer-pool-size={cache_bytes}",
            "--innodb-redo-log-capacity=2G" if mysqld_path else "--innodb-log-file-size=2G",
            "--innodb-autoinc-lock-mode=2",
            "--innodb-stats-auto-recalc=OFF", "--performance-schema=OFF",
            "--max-connections=5000", "--thread-cache-size=1024", "--back-log=4096",
            f"--open-files-limit={descriptor_limit}", "--table-definition-cache=20000",
            "--innodb-open-files=12000", "--max-prepared-stmt-count=1000000",
            "--max-allowed-packet=256M",
        ]
        if use_thread_pool:
            options += [
                "--thread-handling=pool-of-threads",
                f"--thread-pool-size={environment.cpu_plan.cpus_per_server}",
            ]
        start_server: Any = partial(MySql, mysqld_path) if mysqld_path else MariaDb
        self.directory = environment.directory
        self.servers: list[MariaDb] = []
        for index in range(copies):
            with environment.use_server_host(index):
                self.servers.append(
                    start_server(self.directory / str(index), *options, f"--server-id={index + 1}")
                )
            # Start-up lowers this setting to fit the descriptor limit, below the table count.
            self._execute(index, "SET GLOBAL table_open_cache = 200000")
        self.port = self.servers[0].port
        if copies == 2:
            self._start_replication()

    def list_pids(self) -> list[int]:
        return [server.pid for server in self.servers]

    def read_counters(self) -> dict[str, float]:
        status = dict(self._execute(0, "SHOW GLOBAL STATUS LIKE 'Innodb%'"))
        lsn = status.get("Innodb_lsn_last_checkpoint") or status["Innodb_redo_log_checkpoint_lsn"]
        return {
            "checkpointed_redo_mb": int(lsn) / 1e6,
            "flushed_page_count": int(status["Innodb_buffer_pool_pages_flushed"]),
        }

    def create_accounts(self, group: Group) -> None:
        self._execute(0, *(
            statement for name in list_account_names(group) for statement in (
                f"CREATE USER {name}@'%' IDENTIFIED BY '{PASSWORD}'",
                f"GRANT ALL ON `{name}\\_%`.* TO {name}@'%'",
            )
        ))

    def close(self) -> None:
        for server in self.servers:
            server.close()
        shutil.rmtree(self.directory)

    def wait_for_replica(self) -> None:
        """Returns once the replica has applied all commits so far."""
        (file_name, position, *_), = self._execute(0, "SHOW MASTER STATUS")
        query = f"SELECT MASTER_POS_WAIT('{file_name}', {position}, 1) >= 0"
        wait_until(lambda: bool(self._execute(1, query)[0][0]), "the replica is current",
                   timeout=1800)

    def _execute(self, server_index: int, *statements: str) -> list[Any]:
        with self.servers[server_index].connect() as connection:
            return [query_rows(connection, statement) for statement in statements][-1]

    def _start_replication(self) -> None:
        """The replica acknowledges from its relay log, which it does not sync: a weaker promise."""
        self._execute(
            0, "RESET MASTER", "SET GLOBAL rpl_semi_sync_master_enabled = ON",
            "SET GLOBAL rpl_semi_sync_master_wait_point = AFTER_SYNC",
            "SET GLOBAL rpl_semi_sync_master_timeout = 3600000",
        )
        self._execute(
            1, "SET GLOBAL rpl_semi_sync_slave_enabled = ON",
            "SET GLOBAL slave_parallel_threads = 16",
            "SET GLOBAL innodb_flush_log_at_trx_commit = 2",
            f"CHANGE MASTER TO master_host = '127.0.0.1', master_port = {self.port},"
            f" master_user = '{MariaDb.user}', master_password = '{MariaDb.password}'",
            "START SLAVE",
        )
        query = "SHOW STATUS LIKE 'Rpl_semi_sync_master_clients'"
        wait_until(lambda: int(self._execute(0, query)[0][1]), "the replica is semi-synchronous")
