#include "simulator/environment/object_store.h"

#include "base/probe.h"

namespace tenantdb::simulator {

class ObjectService::Client final : public archive::ObjectStore {
 public:
  Client(ObjectService& service, std::string host, std::function<void()> on_request)
      : service_(service),
        random_(service.scheduler_.get_random()),
        host_(std::move(host)),
        on_request_(std::move(on_request)) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    return run_request(
        [key, bytes = std::string(bytes)](Objects& objects) { objects[key] = bytes; },
        /*is_change=*/true);
  }

  Result<std::string> get_object(const std::string& key, archive::ByteRange range) override {
    Result<std::string> bytes = make_error(ErrorCode::kNotFound, "no such object: key={}", key);
    TDB_TRY(run_request([&](Objects& objects) {
      if (const auto object = objects.find(key); object != objects.end()) {
        bytes = object->second.substr(std::min(range.offset, object->second.size()), range.size);
      }
    }));
    return bytes;
  }

  Result<std::vector<archive::ObjectInfo>> list_objects(const std::string& prefix,
                                                        const std::string& start_after) override {
    std::vector<archive::ObjectInfo> listed;
    TDB_TRY(run_request([&](Objects& objects) {
      for (auto object = objects.upper_bound(std::max(prefix, start_after));
           object != objects.end() && object->first.starts_with(prefix); ++object) {
        listed.push_back({object->first, object->second.size()});
      }
    }));
    return listed;
  }

  Result<void> delete_object(const std::string& key) override {
    return run_request([key](Objects& objects) { objects.erase(key); }, /*is_change=*/true);
  }

 private:
  void wait_for_transfer() {
    const Duration max_latency = service_.faults_[host_] == HostFault::kSlow ? 1s : 3ms;
    service_.scheduler_.get_current_process().sleep_for(random_.draw_duration(50us, max_latency));
  }

  Result<void> run_request(std::function<void(Objects&)> effect, bool is_change = false) {
    on_request_();
    wait_for_transfer();
    const HostFault fault = service_.faults_[host_];
    if (fault == HostFault::kOutage || (fault == HostFault::kErrors && random_.draw_chance(0.5))) {
      if (is_change && fault == HostFault::kErrors && random_.draw_chance(0.5)) {
        apply_later(std::move(effect));
      }
      return Error{ErrorCode::kUnavailable, "the object store does not answer"};
    }
    effect(fault == HostFault::kEmptyMount ? service_.local_objects_[host_] : service_.objects_);
    on_request_();
    wait_for_transfer();
    return {};
  }

  void apply_later(std::function<void(Objects&)> effect) {
    TDB_PROBE("fault.late_archive_change");
    Process& root = service_.scheduler_.get_root();
    ++service_.pending_change_count_;
    root.spawn(Placement::kAnyLoop, "late_change",
               [&service = service_, &root, effect = std::move(effect),
                delay = random_.draw_duration(100us, 2s)] {
                 root.sleep_for(delay);
                 effect(service.objects_);
                 --service.pending_change_count_;
               });
  }

  ObjectService& service_;
  Random& random_;
  const std::string host_;
  const std::function<void()> on_request_;
};

std::unique_ptr<archive::ObjectStore> ObjectService::create_client(
    std::string host, std::function<void()> on_request) {
  return std::make_unique<Client>(*this, std::move(host), std::move(on_request));
}

}  // namespace tenantdb::simulator
