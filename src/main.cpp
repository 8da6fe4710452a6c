#include <openssl/crypto.h>

#include "cli/run.h"

// jemalloc's options. HeapTrimmer returns freed memory. jemalloc would purge every 1/200 of its
// decay time, on a thread of normal priority, so that time is as long as possible. Without the
// background thread, a thread that ends would return its arena's pages all at once; without any
// dirty decay, every freed extent would wake that thread. The muzzy setting stops eager purges.
extern "C" {
const char* malloc_conf =
    "dirty_decay_ms:2000000000,muzzy_decay_ms:-1,background_thread:true,max_background_threads:1";
}

int main(int argument_count, char** arguments) {
  // A detached thread may still be releasing its OpenSSL state when the process exits.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  return tenantdb::cli::run_command_line(argument_count, arguments);
}
