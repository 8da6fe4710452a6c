#include "cli/run.h"

// jemalloc's options. HeapTrimmer returns freed memory instead of its decay. Without the background
// thread, which then stays idle, a thread that ends would return its arena's pages all at once.
extern "C" {
const char* malloc_conf = "dirty_decay_ms:-1,background_thread:true,max_background_threads:1";
}

int main(int argument_count, char** arguments) {
  return tenantdb::cli::run_command_line(argument_count, arguments);
}
