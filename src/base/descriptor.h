#pragma once

#include <unistd.h>

#include <utility>

namespace tenantdb {

// Owns a file descriptor, or none if the value is negative.
class Descriptor {
 public:
  explicit Descriptor(int value = -1) : value_(value) {}
  Descriptor(Descriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~Descriptor() {
    if (is_valid()) {
      close(value_);
    }
  }

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }

 private:
  int value_;
};

}  // namespace tenantdb
