<?php
require __DIR__ . '/common.php';

// A persistent connection is reset with COM_CHANGE_USER when it is reused.
$connect = fn() => new mysqli('p:127.0.0.1', $user, $password, $database, $port);
$link = $connect();
$link->set_charset('utf8mb4');
$link->query('CREATE TABLE items (
    id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), ratio DOUBLE, image MEDIUMBLOB,
    tiny TINYINT, small SMALLINT UNSIGNED, medium MEDIUMINT, weight FLOAT, added DATETIME,
    made YEAR, color ENUM("red", "green"), flags BIT(9))');
$insert = $link->prepare('INSERT INTO items VALUES
    (NULL, ?, ?, ?, -128, 65535, -8388608, 1.5, "2024-02-29 13:14:15", 2024, "green", 257)');
[$name, $ratio, $image] = ['crème 🍮', 0.25, null];
$insert->bind_param('sdb', $name, $ratio, $image);
$link->query('SET @marker = 41');

$link->begin_transaction();
$insert->send_long_data(2, 'discarded');
$insert->reset();
$insert->send_long_data(2, str_repeat("\x00\xff", 40000));
request_move();
$insert->send_long_data(2, 'end');
$insert->execute();
expect_same(1, $insert->insert_id);
request_move();
$link->commit();

$select = $link->prepare('SELECT * FROM items WHERE name = ? LIMIT ?');
$limit = 1;
$select->bind_param('si', $name, $limit);
$select->execute();
expect_same(
    [[1, $name, 0.25, str_repeat("\x00\xff", 40000) . 'end', -128, 65535, -8388608, 1.5,
      '2024-02-29 13:14:15', '2024', 'green', 257]],
    $select->get_result()->fetch_all());

$field = $link->query('SELECT id AS alias FROM items AS i')->fetch_field();
expect_same(
    ['alias', 'id', 'i', 'items', $database, MYSQLI_TYPE_LONG],
    [$field->name, $field->orgname, $field->table, $field->orgtable, $field->db, $field->type]);
$key_flags = MYSQLI_NOT_NULL_FLAG | MYSQLI_PRI_KEY_FLAG | MYSQLI_AUTO_INCREMENT_FLAG;
expect_same($key_flags, $field->flags & $key_flags);

$cursor = $link->prepare('SELECT 1 UNION ALL SELECT 2');
$cursor->attr_set(MYSQLI_STMT_ATTR_CURSOR_TYPE, MYSQLI_CURSOR_TYPE_READ_ONLY);
$cursor->execute();
$cursor->bind_result($number);
expect_same([true, 1], [$cursor->fetch(), $number]);
$link->query('DO 1');
expect_same([true, 2, null], [$cursor->fetch(), $number, $cursor->fetch()]);
$cursor->close();

// The driver turns multiple statements on for multi_query() and off for query().
$link->multi_query('SELECT @marker + 1; DO 1; SELECT CONNECTION_ID()');
$values = [];
do {
    $result = $link->store_result();
    $values[] = $result ? $result->fetch_column() : null;
} while ($link->more_results() && $link->next_result());
expect_same(['42', null, (string) $link->thread_id], $values);
try {
    $link->query('SELECT 1; SELECT 2');
    expect_same('an error', 'success');
} catch (mysqli_sql_exception $error) {
    expect_same(1064, $error->getCode());
}

expect_same(true, $link->ping());
expect_same('Uptime: ', substr($link->stat(), 0, 8));
$connection_id = $link->thread_id;
unset($insert, $select);
$link->close();
$link = $connect();
expect_same($connection_id, $link->thread_id);
expect_same([null, $database], $link->query('SELECT @marker, DATABASE()')->fetch_row());
