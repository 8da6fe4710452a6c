#include "cli/run.h"

int main(int argument_count, char** arguments) {
  return tenantdb::cli::run_command_line(argument_count, arguments);
}
