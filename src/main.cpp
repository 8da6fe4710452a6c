#include "cli/run.h"

// jemalloc's options. Without its background thread, an idle process never returns freed memory.
// The delay lets new memtables reuse the pages that a checkpoint has freed.
extern "C" {
const char* malloc_conf = "background_thread:true,max_background_threads:1,dirty_decay_ms:15000";
}

int main(int argument_count, char** arguments) {
  return tenantdb::cli::run_command_line(argument_count, arguments);
}
