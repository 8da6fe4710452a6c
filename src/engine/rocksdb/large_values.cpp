#include "engine/rocksdb/large_values.h"

#include <rocksdb/flush_block_policy.h>

#include <optional>
#include <utility>

namespace tenantdb::engine {
namespace {

// Part of the stored format.
constexpr const char* kFirstKeyProperty = "tenantdb.first";
constexpr const char* kLastKeyProperty = "tenantdb.last";

class BlockPolicy final : public rocksdb::FlushBlockPolicy {
 public:
  explicit BlockPolicy(rocksdb::FlushBlockPolicy* size_policy) : size_policy_(size_policy) {}

  // Returns whether the current block ends before this entry.
  bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
    return std::exchange(has_entry_, true) &&
           (value.size() >= kLargeValueBytes || size_policy_->Update(key, value));
  }

 private:
  const std::unique_ptr<rocksdb::FlushBlockPolicy> size_policy_;
  bool has_entry_ = false;
};

class BlockPolicyFactory final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "LargeValueBlockPolicy"; }
  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& builder) const override {
    return new BlockPolicy(rocksdb::FlushBlockBySizePolicyFactory::NewFlushBlockPolicy(
        options.block_size, options.block_size_deviation, builder));
  }
};

class Collector final : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return "LargeValueCollector"; }

  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber,
                             std::uint64_t) override {
    if (type != rocksdb::kEntryRangeDeletion) {
      if (!first_key_) {
        first_key_ = key.ToString();
      }
      last_key_.assign(key.ToStringView());
      has_large_value_ |= value.size() >= kLargeValueBytes;
    }
    return {};
  }

  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (first_key_ && has_large_value_) {
      properties->emplace(kFirstKeyProperty, *first_key_);
      properties->emplace(kLastKeyProperty, last_key_);
    }
    return {};
  }

  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  std::optional<std::string> first_key_;
  std::string last_key_;
  bool has_large_value_ = false;
};

class CollectorFactory final : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return "LargeValueCollector"; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context) override {
    return new Collector();
  }
};

}  // namespace

std::shared_ptr<rocksdb::FlushBlockPolicyFactory> make_large_value_block_policy() {
  return std::make_shared<BlockPolicyFactory>();
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_large_value_collector() {
  return std::make_shared<CollectorFactory>();
}

bool may_have_key_in(const rocksdb::TableProperties& properties, KeyRange range) {
  const rocksdb::UserCollectedProperties& collected = properties.user_collected_properties;
  const auto first_key = collected.find(kFirstKeyProperty);
  const auto last_key = collected.find(kLastKeyProperty);
  return first_key == collected.end() || last_key == collected.end() ||
         (range.is_below_upper(first_key->second) && last_key->second >= range.lower);
}

}  // namespace tenantdb::engine
