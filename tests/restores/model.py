"""The recorded states of a cluster's accounts, and the checker of a restore's result."""

from dataclasses import dataclass, field


@dataclass(eq=False)
class ModelAccount:
    name: str  # NAME~ID while it is dropped.
    id: str  # As in the archive's keys.
    passwords: list[str]  # Only the last one is valid.
    rows: dict[int, str] = field(default_factory=dict)
    is_purged: bool = False
    # Of the last `log discard --archive`. Its snapshot has a state from between the two.
    erasure_start_time: float = 0
    erasure_end_time: float = 0
    has_damaged_object: bool = False

    @property
    def is_dropped(self) -> bool:
        return "~" in self.name


@dataclass
class Checkpoint:
    time: float
    states: dict[ModelAccount, tuple[str, dict[int, str]]]  # The name and the rows.


@dataclass
class RestoreResult:
    rows: dict[str, dict[int, str]] = field(default_factory=dict)  # By account name.
    valid_passwords: dict[str, list[str]] = field(default_factory=dict)
    problems: list[str] = field(default_factory=list)
    exit_code: int = 0


@dataclass
class Model:
    accounts: list[ModelAccount] = field(default_factory=list)
    checkpoints: list[Checkpoint] = field(default_factory=list)
    has_damaged_pack: bool = False

    def record_checkpoint(self, time: float) -> None:
        self.checkpoints.append(Checkpoint(time, {
            account: (account.name, dict(account.rows)) for account in self.accounts}))

    def find_violations(self, checkpoint: Checkpoint, result: RestoreResult,
                        is_expired: bool) -> list[str]:
        """`is_expired` means that the checkpoint is older than the retention age."""
        violations = []
        if bool(result.problems) != (result.exit_code != 0):
            violations.append(f"exit_code={result.exit_code} with problems={result.problems}")
        expected = {name: account for account, (name, _) in checkpoint.states.items()
                    if not account.is_purged}
        refused_accounts = set()
        for problem in result.problems:
            account = next((account for account in self.accounts
                            if f"account_id={account.id}" in problem), None)
            account = account or expected.get(problem.removeprefix("account=").partition(":")[0])
            refused_accounts.add(account)
            if not self._is_refusal_explained(account, checkpoint, problem, is_expired):
                violations.append(f"unexplained refusal: {problem}")
        for name in result.rows.keys() - expected.keys():
            violations.append(f"unexpected account: {name=}")
        for name, account in expected.items():
            rows = checkpoint.states[account][1]
            if name not in result.rows:
                if account not in refused_accounts:
                    violations.append(f"omitted without a refusal: {name=} id={account.id}")
            elif result.rows[name] != rows:
                violations.append(f"wrong rows: {name=} id={account.id} "
                                  f"ids={sorted(result.rows[name])} expected={sorted(rows)}")
            elif result.valid_passwords[name] != account.passwords[-1:]:
                violations.append(f"wrong passwords: {name=} valid={result.valid_passwords[name]} "
                                  f"expected={account.passwords[-1]}")
            elif checkpoint.time < account.erasure_start_time and not any(
                    later.states[account][1] == rows for later in self.checkpoints
                    if later.time >= account.erasure_start_time):
                violations.append(f"erased rows are restored: {name=} id={account.id}")
        return violations

    def _is_refusal_explained(self, account: ModelAccount | None, checkpoint: Checkpoint,
                              problem: str, is_expired: bool) -> bool:
        if account is None:
            return self.has_damaged_pack and "key=packs/" in problem
        if not problem.startswith("account=") and not account.has_damaged_object:
            return False
        return not account.is_purged and (
            is_expired or checkpoint.time < account.erasure_end_time
            or account.has_damaged_object or self.has_damaged_pack)
