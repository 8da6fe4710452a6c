"""Two logins with grants on overlapping patterns of database names.

No two patterns are equally specific, because MariaDB's choice between those is arbitrary.
"""

from differential.scenario import Scenario

SCENARIO = Scenario(
    name="grants",
    choices={
        "id": range(1, 5),
        "login": ("{database}_u", "{database}_w"),
        "schema": ("{database}_a", "{database}_ab"),
        "scope": ("`{database}%`.*", "`{database}_a%`.*", "`{database}_a`.*", "`{database}_ab`.*",
                  "`{database}___`.*"),
        "privilege": ("SELECT", "SELECT", "INSERT", "UPDATE", "DELETE"),
        "privileges": ("{privilege}", "{privilege}, {privilege}", "ALL PRIVILEGES"),
        "update": ("{id}", "n + 1", "VALUES(n)"),
        "table": ("{schema}.t", "{schema}.t", "{database}_a.as_definer", "{database}_a.as_invoker"),
    },
    setup="CREATE DATABASE {database}_a; CREATE DATABASE {database}_ab; "
          "CREATE TABLE {database}_a.t (id INT PRIMARY KEY, n INT); "
          "CREATE TABLE {database}_ab.t (id INT PRIMARY KEY, n INT); "
          "INSERT INTO {database}_a.t VALUES (1, 1); INSERT INTO {database}_ab.t VALUES (2, 2); "
          "CREATE VIEW {database}_a.as_definer AS SELECT * FROM {database}_ab.t; "
          "CREATE SQL SECURITY INVOKER VIEW {database}_a.as_invoker AS "
          "SELECT * FROM {database}_ab.t; "
          "CREATE USER {database}_u IDENTIFIED BY '{database}_u'; "
          "CREATE USER {database}_w IDENTIFIED BY '{database}_w'; "
          + "GRANT {privileges} ON {scope} TO {login}; " * 5,
    queries=(
        "AS {login}: SELECT * FROM {table}", "AS {login}: SHOW TABLES FROM {schema}",
        "AS {login}: SHOW DATABASES LIKE '{database}%'",
    ),
    writes=(
        "GRANT {privileges} ON {scope} TO {=login}; AS {=login}: SELECT * FROM {table}",
        "REVOKE {privileges} ON {scope} FROM {=login}; AS {=login}: SELECT * FROM {table}",
        "AS {login}: INSERT INTO {table} VALUES ({id}, {id})",
        "AS {login}: REPLACE INTO {schema}.t SELECT * FROM {table}",
        "AS {login}: UPDATE {table} SET n = {id}",
        # MariaDB omits the check of the SELECT privilege for these writes through other views.
        "AS {login}: DELETE FROM {schema}.t WHERE id = {id}",
        "AS {login}: DELETE FROM {database}_a.as_definer WHERE id = {id}",
        "AS {login}: UPDATE {schema}.t SET n = n + 1",
        "AS {login}: INSERT INTO {schema}.t VALUES ({id}, 1) ON DUPLICATE KEY UPDATE n = {update}",
        "AS {login}: INSERT INTO {schema}.t VALUES ({id}, 1) RETURNING n",
        "AS {login}: DELETE FROM {table} LIMIT 1",
    ),
    checks=("SELECT * FROM {database}_a.t", "SELECT * FROM {database}_ab.t"),
    teardown="DROP USER IF EXISTS {database}_u, {database}_w; "
             "DROP DATABASE IF EXISTS {database}_a; DROP DATABASE IF EXISTS {database}_ab",
)
