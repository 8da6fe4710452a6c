#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/time.h"

namespace tenantdb::simulator {

// The source of all of a simulation's choices. It avoids the standard distributions, whose results
// differ between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : generator_(seed) {}

  std::uint64_t draw() { return generator_(); }
  std::uint64_t draw_below(std::uint64_t limit) { return draw() % limit; }
  // In [minimum, maximum].
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  double draw_fraction() { return static_cast<double>(draw() >> 11) * 0x1p-53; }
  bool draw_chance(double probability) { return probability > 0 && draw_fraction() < probability; }

  // In [minimum, maximum], with each order of magnitude equally likely. Requires: minimum > 0.
  std::uint64_t draw_scale(std::uint64_t minimum, std::uint64_t maximum) {
    const double ratio = static_cast<double>(maximum + 1) / static_cast<double>(minimum);
    return static_cast<std::uint64_t>(minimum * std::pow(ratio, draw_fraction()));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_scale(minimum.count(), maximum.count()));
  }

  template <typename Container>
  auto& pick(Container& values) {
    return *std::next(std::begin(values), draw_below(std::size(values)));
  }

 private:
  std::mt19937_64 generator_;
};

}  // namespace tenantdb::simulator
