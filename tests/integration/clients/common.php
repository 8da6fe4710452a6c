<?php
// Shared by the PHP programs, which take PORT USER PASSWORD DATABASE.
// See test_drivers.py for the "move" lines.

[, $port, $user, $password, $database] = $argv;

function request_move(): void {
    echo "move\n";
    fgets(STDIN);
}

function expect_same($expected, $actual): void {
    if ($expected !== $actual) {
        throw new Exception(
            'expected=' . var_export($expected, true) . ' actual=' . var_export($actual, true));
    }
}
