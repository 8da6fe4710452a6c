"""Multi-table writes whose targets cascade into each other."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="joined writes",
    choices={
        "id": range(1, 7),
        "action": ("CASCADE", "RESTRICT"),
        "join": ("entries e STRAIGHT_JOIN ledgers l ON l.id = e.ledger",),
        "ledger_change": ("l.id = l.id + 10", "l.id = {id}", "l.n = l.n + 1"),
        "entry_change": ("e.n = e.n + {id}", "e.line = e.line + 10"),
        "targets": ("e", "l", "e, l", "l, e"),
    },
    setup="CREATE TABLE ledgers (id INT PRIMARY KEY, n INT); "
          "CREATE TABLE entries (ledger INT, line INT, n INT, PRIMARY KEY (ledger, line), "
          "FOREIGN KEY (ledger) REFERENCES ledgers (id) ON UPDATE CASCADE ON DELETE {action})",
    queries=("SELECT * FROM {join}",),
    writes=(
        "INSERT IGNORE INTO ledgers VALUES ({=id}, 0); "
        "INSERT IGNORE INTO entries VALUES ({=id}, {id}, {id}), ({=id}, {id}, {id})",
        "UPDATE {join} SET {ledger_change}, {entry_change} WHERE e.n % 6 < {id}",
        "UPDATE {join} SET {entry_change}, {ledger_change} WHERE e.n % 6 = {id}",
        "UPDATE entries a JOIN entries e USING (ledger) SET a.n = 1, e.line = e.line + 1",
        "DELETE {targets} FROM {join} WHERE e.n % 6 = {id}",
    ),
    checks=("SELECT * FROM ledgers", "SELECT * FROM entries"),
)
