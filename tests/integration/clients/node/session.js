// Usage: node session.js PORT USER PASSWORD DATABASE. See test_drivers.py for the "move" lines.
'use strict';

const assert = require('node:assert/strict');
const {once} = require('node:events');
const mysql = require('mysql2/promise');

async function requestMove() {
  console.log('move');
  await once(process.stdin.resume(), 'data');
  process.stdin.pause();
}

async function main() {
  const [port, user, password, database] = process.argv.slice(2);
  const connection = await mysql.createConnection({
    host: '127.0.0.1', port, user, password, database,
    dateStrings: true, supportBigNumbers: true, multipleStatements: true,
  });
  await connection.query(`CREATE TABLE items (
    id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), price DECIMAL(8,2), ratio DOUBLE,
    big BIGINT UNSIGNED, added DATETIME(3), day DATE, duration TIME, image BLOB, note TEXT)`);
  const insert = await connection.prepare(
    'INSERT INTO items VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?, ?)');
  const item = {
    name: 'crème 🍮', price: '12.50', ratio: 0.25, big: '18446744073709551615',
    added: '2024-02-29 13:14:15.678', day: '2024-02-29', duration: '-100:01:02',
    image: Buffer.from([0, 255, 128]), note: null,
  };
  assert.equal((await insert.execute(Object.values(item)))[0].insertId, 1);
  await connection.query('SET @marker = 41');

  await connection.beginTransaction();
  await insert.execute(Object.values(item));
  await requestMove();
  assert.equal((await insert.execute(Object.values(item)))[0].insertId, 3);
  await connection.commit();
  await requestMove();

  const expected = [{id: 1, ...item}, {id: 2, ...item}];
  assert.deepEqual((await connection.query('SELECT * FROM items ORDER BY id LIMIT 2'))[0], expected);
  assert.deepEqual(
    (await connection.execute('SELECT * FROM items ORDER BY id LIMIT ?', [2]))[0], expected);
  const [results] = await connection.query(
    'SELECT @marker + 1 AS marker; SELECT CONNECTION_ID() AS id, LAST_INSERT_ID() AS last_id');
  assert.deepEqual(results, [[{marker: 42}], [{id: connection.threadId, last_id: 3}]]);

  // The driver requests CLIENT_FOUND_ROWS, and reads changedRows from the info string.
  const [update] = await connection.execute(
    'UPDATE items SET added = ? WHERE id = ?', [new Date(2024, 1, 29, 13, 14, 15, 678), 1]);
  assert.deepEqual([update.affectedRows, update.changedRows], [1, 0]);
  await assert.rejects(
    connection.query('INSERT INTO items (id) VALUES (1)'), {errno: 1062, sqlState: '23000'});

  await connection.ping();
  await connection.changeUser({user, password, database});
  assert.deepEqual((await connection.query('SELECT @marker AS marker'))[0], [{marker: null}]);
  await connection.end();
  process.stdin.destroy();
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
