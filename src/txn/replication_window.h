#pragma once

#include <cstdint>
#include <memory>

namespace tenantdb::txn {

// Delays an owner's commits while the links to its replicas have a backlog. Thread-safe.
class ReplicationWindow {
 public:
  // Stands for a commit's bytes. Destroy it as soon as the commit is sequenced or has failed.
  class Reservation {
   public:
    virtual ~Reservation() = default;
  };

  virtual ~ReplicationWindow() = default;

  // Waits for the turn of a commit of `byte_count` bytes, or until the term ends. May return null.
  virtual std::unique_ptr<Reservation> reserve_bytes(std::uint64_t byte_count) = 0;
};

}  // namespace tenantdb::txn
