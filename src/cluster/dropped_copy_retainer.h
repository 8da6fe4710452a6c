#pragma once

#include "base/result.h"

namespace tenantdb::txn {
class Account;
}

namespace tenantdb::cluster {

// Receives each copy of a dropped account before its deletion.
class DroppedCopyRetainer {
 public:
  // After an error, the copy is not deleted, and the call is repeated later.
  virtual Result<void> retain_copy(txn::Account& copy) = 0;

 protected:
  ~DroppedCopyRetainer() = default;
};

}  // namespace tenantdb::cluster
