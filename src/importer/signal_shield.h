#pragma once

#include <csignal>
#include <map>

namespace tenantdb::importer {

// Replaces the handlers of the signals that end a command, because an interruption between a fence
// and the opening of the other side would leave an account without service.
class SignalShield {
 public:
  explicit SignalShield(sighandler_t replacement = SIG_IGN) {
    for (auto& [number, handler] : handlers_) {
      handler = std::signal(number, replacement);
    }
  }
  SignalShield(const SignalShield&) = delete;
  ~SignalShield() {
    for (const auto& [number, handler] : handlers_) {
      std::signal(number, handler);
    }
  }

 private:
  std::map<int, sighandler_t> handlers_{{SIGINT, {}}, {SIGTERM, {}}, {SIGHUP, {}}};
};

}  // namespace tenantdb::importer
