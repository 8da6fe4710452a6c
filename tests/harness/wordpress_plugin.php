<?php
// A must-use plugin that keeps the test site offline and records its queries and errors.

add_filter('pre_http_request', fn() => new WP_Error('offline', 'The test site is offline.'));
add_filter('pre_wp_mail', '__return_true');
foreach (['comments_notify', 'moderation_notify', 'comment_previously_approved'] as $option) {
    add_filter("pre_option_$option", fn() => '0');
}
// Every comment of the test comes from the same address.
add_filter('wp_is_comment_flood', '__return_false', PHP_INT_MAX);
// After a lost connection, each query would retry the same server for 5 s.
$GLOBALS['wpdb']->reconnect_retries = 0;

// $EZSQL_ERROR also holds the errors that WordPress suppresses.
add_action('shutdown', function () {
    foreach ($GLOBALS['EZSQL_ERROR'] ?? [] as $error) {
        file_put_contents(ABSPATH . 'database-errors.log', json_encode($error) . "\n", FILE_APPEND);
    }
    foreach ($GLOBALS['wpdb']->queries ?? [] as [$query]) {
        file_put_contents(ABSPATH . 'queries.log', json_encode($query) . "\n", FILE_APPEND);
    }
}, PHP_INT_MAX);
