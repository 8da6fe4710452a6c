"""Restores after a restored copy has taken over an account's name."""

import pymysql
import pytest

from harness import Account, CommandError, query_rows
from harness.archive import create_packed_shop, create_shop, restore_all, wait_until_archived
from harness.sql import open_connection
from test_archived_accounts import SETTINGS, format_current_time, get_url


def run_archived_commands(cluster, *commands):
    for command in commands:
        cluster.run(*command.split())
        wait_until_archived(cluster)


def rename_account(cluster, name, new_name):
    run_archived_commands(cluster, f"account drop {name}", f"account undrop {name} --as {new_name}")


def replace_account(cluster, drop_option=""):
    run_archived_commands(cluster, "restore copy --from-account acme",
                          f"account drop acme {drop_option}", "restore acme --from-account copy")


def erase_history(cluster, name):
    run_archived_commands(cluster, f"log discard {name} --archive --accept-history-loss")


def mark_open_bug(record_name, exception_type):
    return pytest.mark.xfail(strict=True, raises=exception_type,
                             reason=f"journal/bugs/{record_name}.md")


@pytest.mark.parametrize("is_replacement", [False, True])
def test_erased_later_account_does_not_fail_a_restore(make_cluster, is_replacement):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    if is_replacement:
        replace_account(cluster)
        rename_account(cluster, "acme", "renamed")
    else:
        cluster.run("restore", "copy", "--from-account", "acme")
    erase_history(cluster, "renamed" if is_replacement else "copy")
    target = make_cluster(server_count=1)
    assert restore_all(target, get_url(cluster), "--to-time", target_time) == {"acme": "restored"}


@pytest.mark.parametrize("new_name, is_erased", [("renamed", False), ("other", False),
                                                 ("renamed", True), ("acme", True)])
def test_renamed_replacement_without_its_original_is_refused(make_cluster, new_name, is_erased):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_shop(cluster, "other")
    create_packed_shop(cluster)
    target_time = format_current_time()
    replace_account(cluster, "--purge")
    cluster.run("account", "drop", "other")
    rename_account(cluster, "acme", new_name)
    if is_erased:
        erase_history(cluster, new_name)
    with pytest.raises(CommandError, match=f"account={new_name}: .*lacks its original") as error:
        restore_all(make_cluster(server_count=1), get_url(cluster), "--to-time", target_time)
    assert "account=copy" not in str(error.value)


@pytest.mark.parametrize("is_second_swap", [False, True])
def test_swap_under_an_intermediate_name_supplies_its_password(make_cluster, is_second_swap):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    if is_second_swap:
        replace_account(cluster)
    rename_account(cluster, "acme", "renamed")
    rename_account(cluster, "renamed", "old")
    run_archived_commands(cluster, "restore renamed --from-account old",
                          "account password renamed --password replacement")
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    Account(target, "acme", "replacement").connect().close()


def test_name_from_before_a_swap_supplies_no_password(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    run_archived_commands(cluster, "restore copy --from-account acme", "account drop acme")
    rename_account(cluster, "copy", "acme")
    run_archived_commands(cluster, "account password acme --password replacement",
                          "restore copy --from-account acme --password other")
    rename_account(cluster, "acme", "renamed")
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    Account(target, "acme", "replacement").connect().close()


@pytest.mark.parametrize("statements, password", [
    (["ALTER USER app IDENTIFIED BY '' ACCOUNT LOCK"], ""),
    (["DROP USER app", "CREATE USER app ACCOUNT LOCK"], ""),
    (["ALTER USER app IDENTIFIED BY 'second' PASSWORD EXPIRE"], "second"),
    (["ALTER USER app IDENTIFIED BY 'second' REQUIRE SSL"], "second")],
    ids=["locked", "recreated", "expired", "tls"])
def test_swap_takes_a_password_with_its_restrictions(make_cluster, statements, password):
    cluster = make_cluster(server_count=1)
    account = create_shop(cluster, "acme")
    account.execute("GRANT ALL ON shop.* TO app IDENTIFIED BY 'initial'",
                    "CREATE USER temporary IDENTIFIED BY 'initial'")
    cluster.run("restore", "copy", "--from-account", "acme")
    account.execute(*statements,
                    "ALTER USER temporary IDENTIFIED BY 'second' PASSWORD EXPIRE INTERVAL 7 DAY")
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "copy")
    for candidate in (password, "initial"):
        with pytest.raises(pymysql.OperationalError), open_connection(
                cluster.base_port, "app", candidate) as connection:
            query_rows(connection, "SELECT * FROM shop.t")
    open_connection(cluster.base_port, "temporary", "second").close()
    assert "INTERVAL 7 DAY" in account.execute("SHOW CREATE USER temporary")[0][0]


def test_swap_takes_the_passwords_of_many_logins(make_cluster):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account("acme")
    logins = [f"user{index:076}" for index in range(600)]
    account.execute(f"CREATE USER {', '.join(logins)}")
    cluster.run("restore", "copy", "--from-account", "acme")
    account.execute("ALTER USER " + ", ".join(f"{login} IDENTIFIED BY 'x'" for login in logins))
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "copy")
    open_connection(cluster.base_port, logins[-1], "x").close()


@mark_open_bug("restore_all_omits_replacement_of_restored_account", pytest.fail.Exception)
def test_replacement_of_a_restored_account_without_its_original_is_refused(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_shop(cluster, "template")
    run_archived_commands(cluster, "restore acme --from-account template")
    target_time = format_current_time()
    replace_account(cluster, "--purge")
    with pytest.raises(CommandError, match="account=acme: .*lacks its original"):
        restore_all(make_cluster(server_count=1), get_url(cluster), "--to-time", target_time)


@mark_open_bug("snapshot_restore_misses_renamed_replacement", pymysql.OperationalError)
def test_snapshot_restore_has_the_password_of_a_renamed_replacement(make_cluster, tmp_path):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_shop(cluster, "acme")
    cluster.run("snapshot", "create", "acme", "--output", tmp_path / "snapshot")
    replace_account(cluster)
    cluster.run("account", "password", "acme", "--password", "replacement")
    rename_account(cluster, "acme", "renamed")
    cluster.run("restore", "result", "--snapshot", tmp_path / "snapshot")
    Account(cluster, "result", "replacement").connect().close()


@mark_open_bug("swap_revives_locked_or_dropped_login", pytest.fail.Exception)
@pytest.mark.parametrize("statement", ["ALTER USER app ACCOUNT LOCK", "DROP USER app"],
                         ids=["lock", "drop"])
def test_swap_keeps_a_login_of_the_original_disabled(make_cluster, statement):
    cluster = make_cluster(server_count=1)
    account = cluster.create_account("acme")
    account.execute("CREATE USER app IDENTIFIED BY 'secret'")
    cluster.run("restore", "copy", "--from-account", "acme")
    account.execute(statement)
    cluster.run("account", "drop", "acme")
    cluster.run("restore", "acme", "--from-account", "copy")
    with pytest.raises(pymysql.OperationalError):
        open_connection(cluster.base_port, "app", "secret").close()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception,
    reason="journal/bugs/restore_all_takes_password_of_copy_under_former_name.md")
@pytest.mark.parametrize("names, later_commands", [
    (["acme", "second", "third"], []), (["acme", "second", "third"], ["account drop {}"]),
    (["acme", "third"], ["account drop {}", "account undrop {} --as copy"]),
    (["acme", "third"], ["account drop {}"])],
    ids=["intermediate_name", "dropped_intermediate_name", "renamed_copy", "dropped_copy"])
def test_copy_under_a_former_name_revives_no_password(make_cluster, names, later_commands):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    run_archived_commands(cluster, "account password acme --password leaked")
    target_time = format_current_time()
    for name, new_name in zip(names, names[1:]):
        rename_account(cluster, name, new_name)
    copy_name = names[-2]
    run_archived_commands(cluster, f"restore {copy_name} --from-account third",
                          *[command.format(copy_name) for command in later_commands],
                          "account password third --password current")
    target = make_cluster(server_count=1)
    restore_all(target, get_url(cluster), "--to-time", target_time)
    with pytest.raises(pymysql.OperationalError, match="1045"):
        open_connection(target.base_port, "acme", "leaked").close()
    Account(target, "acme", "current").connect().close()


@pytest.mark.xfail(strict=True, raises=CommandError,
                   reason="journal/bugs/erased_later_account_fails_restore_all.md")
def test_erased_account_from_after_the_target_time_is_omitted(make_cluster):
    cluster = make_cluster(server_count=1, settings=SETTINGS)
    create_packed_shop(cluster)
    target_time = format_current_time()
    create_shop(cluster, "later")
    wait_until_archived(cluster)
    erase_history(cluster, "later")
    target = make_cluster(server_count=1)
    assert restore_all(target, get_url(cluster), "--to-time", target_time) == {"acme": "restored"}
