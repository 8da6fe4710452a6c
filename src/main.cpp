#include "cli/run.h"

// jemalloc's options. HeapTrimmer returns freed memory instead of its decay.
extern "C" {
const char* malloc_conf = "dirty_decay_ms:-1";
}

int main(int argument_count, char** arguments) {
  return tenantdb::cli::run_command_line(argument_count, arguments);
}
