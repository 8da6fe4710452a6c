#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <string>
#include <string_view>

#include "model.h"

namespace tenantdb::model {

template <typename State>
struct Step {
  State state;
  std::uint8_t server_index = 0;
  const char* description = "";
};

// Visits every state that `model` reaches from `initial`, breadth first, until one has a violation.
// States are compared by their bytes.
template <typename Model, typename State>
SearchResult search_states(Model& model, const State& initial) {
  struct Node {
    Step<State> step;
    const Node* parent = nullptr;
  };
  const auto get_bytes = [](const State& state) {
    return std::string_view(reinterpret_cast<const char*>(&state), sizeof state);
  };
  std::deque<Node> nodes = {{{initial}}};
  absl::flat_hash_set<std::string_view> visited = {get_bytes(nodes.front().step.state)};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const Step<State>& step : model.list_transitions(nodes[index].step.state)) {
      if (visited.contains(get_bytes(step.state))) {
        continue;
      }
      const Node* node = &nodes.emplace_back(Node{step, &nodes[index]});
      visited.insert(get_bytes(node->step.state));
      if (const Violation violation = model.find_violation(step.state);
          violation != Violation::kNone) {
        std::string trace;
        for (; node->parent != nullptr; node = node->parent) {
          const auto server = static_cast<char>('A' + node->step.server_index);
          trace.insert(0, std::string{server, ' '} + node->step.description + '\n');
        }
        return {violation, trace, nodes.size()};
      }
    }
  }
  return {.state_count = nodes.size()};
}

}  // namespace tenantdb::model
