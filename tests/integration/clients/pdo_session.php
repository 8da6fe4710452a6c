<?php
require __DIR__ . '/common.php';

foreach ([true, false] as $emulates_prepares) {
    $pdo = new PDO(
        "mysql:host=127.0.0.1;port=$port;dbname=$database;charset=utf8mb4", $user, $password,
        [PDO::ATTR_EMULATE_PREPARES => $emulates_prepares]);
    $pdo->exec('DROP TABLE IF EXISTS items; CREATE TABLE items (
        id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), price DECIMAL(8,2), sold BOOL)');
    $insert = $pdo->prepare('INSERT INTO items VALUES (NULL, :name, :price, :sold)');
    $insert->bindValue('name', "it's 🍮 \\");
    $insert->bindValue('price', '12.5');
    $insert->bindValue('sold', true, PDO::PARAM_BOOL);

    $pdo->beginTransaction();
    $insert->execute();
    $pdo->exec('SAVEPOINT first_item');
    $insert->execute();
    request_move();
    expect_same(true, $pdo->inTransaction());
    $pdo->exec('ROLLBACK TO SAVEPOINT first_item');
    $insert->execute();
    expect_same('3', $pdo->lastInsertId());
    $pdo->commit();
    expect_same(false, $pdo->inTransaction());

    $select = $pdo->prepare('SELECT * FROM items WHERE id >= ? ORDER BY id');
    $select->execute([1]);
    expect_same(
        [[1, "it's 🍮 \\", '12.50', 1], [3, "it's 🍮 \\", '12.50', 1]],
        $select->fetchAll(PDO::FETCH_NUM));
    try {
        $pdo->query('SELECT missing FROM items');
        expect_same('an error', 'success');
    } catch (PDOException $error) {
        expect_same(['42S22', 1054], array_slice($error->errorInfo, 0, 2));
    }

    $pdo->exec('CREATE OR REPLACE PROCEDURE count_up(n INT) BEGIN SELECT n; SELECT n + 1; END');
    $call = $pdo->prepare('CALL count_up(?)');
    $call->execute([1]);
    expect_same([1, true, 2], [$call->fetchColumn(), $call->nextRowset(), $call->fetchColumn()]);
    $call->closeCursor();
}
