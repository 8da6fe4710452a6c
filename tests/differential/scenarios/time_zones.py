"""Instants near daylight saving changes, written and read in different named time zones."""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="time zones",
    choices={
        "id": range(1, 9),
        "zone": ("'Europe/Berlin'", "'Europe/Berlin'", "'America/New_York'", "'UTC'", "'+05:45'",
                 "'Australia/Lord_Howe'"),
        # The transitions of 2024 in Berlin, New York and Lord Howe Island.
        "transition": (1711846800, 1729990800, 1729990800, 1710054000, 1730613600, 1712415600),
        "offset": (-3601, -1800, -1, 0, 900, 1800, 3599, 3600),
        "seconds": ("{transition} + {offset}",),
        "day": ("03-31", "10-27", "10-27", "03-10", "11-03", "04-07", "10-06"),
        "time": ("00:59:59", "01:30:00", "01:45:00", "02:00:00", "02:15:00", "02:30:00",
                 "03:00:00"),
        "text": ("'2024-{day} {time}'",),
        "constant": (
            "NOW()", "NOW()", "{text}", "{text}", "FROM_UNIXTIME({seconds})", "UTC_TIMESTAMP()",
            "NOW() - INTERVAL 30 MINUTE", "CONVERT_TZ({text}, {zone}, {zone})", "NULL",
        ),
        "column": ("at", "at", "changed", "local_time"),
        "value": ("{constant}", "{column}", "COALESCE({column}, {column})",
                  "{column} + INTERVAL 1 HOUR", "IF(id > 4, {column}, {column})"),
        "comparison": ("=", "<", "<=", ">", ">=", "<>", "<=>"),
        "condition": (
            "{column} {comparison} {constant}", "{constant} {comparison} {column}",
            "{column} {comparison} {column}", "{column} BETWEEN {constant} AND {constant}",
            "{column} IN ({constant}, {constant})", "day = DATE({constant})",
        ),
    },
    setup="SET time_zone = {zone}, timestamp = {seconds}; "
          "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMP NULL, local_time DATETIME, "
          "changed TIMESTAMP NOT NULL DEFAULT CURRENT_TIMESTAMP ON UPDATE CURRENT_TIMESTAMP, "
          "day DATE AS (CAST(at AS DATE)), hour INT AS (HOUR(at)), KEY (at))",
    queries=(
        "SET time_zone = {zone}", "SET timestamp = {seconds}",
        "SELECT id FROM events WHERE {condition}", "SELECT id, {condition} FROM events",
        "SELECT id, {value}, UNIX_TIMESTAMP({value}), CONVERT_TZ({column}, {zone}, {zone}), "
        "TIMESTAMPDIFF(MINUTE, {column}, {value}) FROM events",
        "SELECT UNIX_TIMESTAMP(MIN(at)), MAX(at), COUNT(DISTINCT at), "
        "GROUP_CONCAT(id ORDER BY changed, id) FROM events",
        "SELECT day, hour, COUNT(*) FROM events GROUP BY day, hour",
    ),
    writes=(
        "REPLACE INTO events (id, at, local_time) VALUES ({id}, {constant}, {constant})",
        "INSERT IGNORE INTO events (id, at) VALUES ({id}, {constant}) "
        "ON DUPLICATE KEY UPDATE at = VALUES(at)",
        "UPDATE events SET at = {value} WHERE id = {id}",
        "UPDATE events SET local_time = {value} WHERE id = {id}",
        "REPLACE INTO events (id, at) SELECT {id}, {column} FROM events WHERE id = {id}",
    ),
    checks=("SELECT *, UNIX_TIMESTAMP(at), UNIX_TIMESTAMP(changed) FROM events",),
)
