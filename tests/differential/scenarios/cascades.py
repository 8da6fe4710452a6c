"""Foreign key actions on rows that have generated columns with indexes."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="cascades",
    choices={
        "id": range(1, 7),
        "action": ("CASCADE", "CASCADE", "SET NULL"),
        "uniqueness": ("", "", "UNIQUE"),
    },
    setup="CREATE TABLE teams (id INT PRIMARY KEY); "
          "CREATE TABLE players (id INT PRIMARY KEY, team INT, number INT, "
          "code INT AS (team * 10 + number), is_free INT AS (team IS NULL), "
          "{uniqueness} KEY (code), KEY (is_free), KEY (team), "
          "FOREIGN KEY (team) REFERENCES teams (id) ON DELETE {action} ON UPDATE {action}); "
          "CREATE TABLE goals (id INT PRIMARY KEY, player INT, negated INT AS (0 - player), "
          "KEY (negated), KEY (player), "
          "FOREIGN KEY (player) REFERENCES players (id) ON DELETE {action} ON UPDATE {action}); "
          "INSERT INTO teams VALUES (1), (2), (3), (4); "
          "INSERT INTO players (id, team, number) VALUES (1, 1, 1), (2, 1, 2), (3, 2, 1); "
          "INSERT INTO goals (id, player) VALUES (1, 1), (2, 1), (3, 3)",
    queries=("SELECT id FROM players WHERE code BETWEEN {id}0 AND 49 OR is_free = 1",),
    writes=(
        "INSERT INTO teams VALUES ({id})", "REPLACE INTO teams VALUES ({id})",
        "UPDATE teams SET id = {id} WHERE id = {id}", "DELETE FROM teams WHERE id = {id}",
        "INSERT INTO teams VALUES ({id}) ON DUPLICATE KEY UPDATE id = {id}",
        "REPLACE INTO players (id, team, number) VALUES ({id}, {id}, {id})",
        "UPDATE players SET id = {id}, team = {id} WHERE id = {id}",
        "INSERT INTO goals (id, player) VALUES ({id}, {id}) ON DUPLICATE KEY UPDATE player = {id}",
    ),
    checks=(
        "SELECT * FROM players", "SELECT * FROM goals",
        "SELECT id, code FROM players FORCE INDEX (code) WHERE code > 0",
        "SELECT id FROM players FORCE INDEX (is_free) WHERE is_free = 1",
        "SELECT id, negated FROM goals FORCE INDEX (negated) WHERE negated < 0",
    ),
)
