#include "archive/restore_plan_codec.h"

#include <absl/strings/escaping.h>

#include "archive/restore_plan.pb.h"

namespace tenantdb::archive {
namespace {

std::string make_entry_label(const std::string& name) {
  return "restore plan of " + name;
}

// Unlike encode_time(), these preserve WallTime::min() and WallTime::max().
std::int64_t to_ticks(WallTime time) {
  return time.time_since_epoch().count();
}

WallTime from_ticks(std::int64_t ticks) {
  return WallTime(WallTime::duration(ticks));
}

void encode_head(const Head& head, wire::Head& message) {
  message.set_sequence(to_number(head.sequence));
  message.set_hash(head.hash);
}

Head decode_head(const wire::Head& message) {
  return {Sequence{message.sequence()}, message.hash()};
}

void encode_origin(const Origin& origin, wire::Origin& message) {
  message.set_account_id(to_number(origin.account));
  message.set_timeline(to_number(origin.timeline));
  message.set_epoch(to_number(origin.epoch));
}

Origin decode_origin(const wire::Origin& message) {
  return {AccountId{message.account_id()}, Timeline{message.timeline()}, Epoch{message.epoch()}};
}

// The structured bindings make a member that is added to a struct a compilation error here.
void encode_snapshot(const Snapshot& snapshot, wire::Snapshot& message) {
  const auto& [origin, head, time, upload_time, id, part_count, part_bytes] = snapshot;
  encode_origin(origin, *message.mutable_origin());
  encode_head(head, *message.mutable_head());
  message.set_time(to_ticks(time));
  message.set_upload_time(to_ticks(upload_time));
  message.set_id(id);
  message.set_part_count(part_count);
  message.set_part_bytes(part_bytes);
}

Snapshot decode_snapshot(const wire::Snapshot& message) {
  return {.origin = decode_origin(message.origin()),
          .head = decode_head(message.head()),
          .time = from_ticks(message.time()),
          .upload_time = from_ticks(message.upload_time()),
          .id = message.id(),
          .part_count = message.part_count(),
          .part_bytes = message.part_bytes()};
}

void encode_link(const Chain::Link& link, wire::Chain::Link& message) {
  const auto& [origin, after, through, first_time, last_time, oldest_staging, key, block] =
      link.extent;
  encode_origin(origin, *message.mutable_origin());
  encode_head(after, *message.mutable_after());
  encode_head(through, *message.mutable_through());
  message.set_first_time(to_ticks(first_time));
  message.set_last_time(to_ticks(last_time));
  message.set_oldest_staging(to_number(oldest_staging));
  message.set_key(key);
  message.set_block_offset(block.offset);
  message.set_block_size(block.size);
  message.set_last_sequence(to_number(link.through));
}

Chain::Link decode_link(const wire::Chain::Link& message) {
  return {{.origin = decode_origin(message.origin()),
           .after = decode_head(message.after()),
           .through = decode_head(message.through()),
           .first_time = from_ticks(message.first_time()),
           .last_time = from_ticks(message.last_time()),
           .oldest_staging = Sequence{message.oldest_staging()},
           .key = message.key(),
           .block = {message.block_offset(), message.block_size()}},
          Sequence{message.last_sequence()}};
}

void encode_chain(const Chain& chain, wire::Chain& message) {
  const auto& [end, floor, links, gaps, snapshots, login_changes, end_timeline] = chain;
  encode_head(end, *message.mutable_end());
  message.set_floor(to_number(floor));
  for (const Chain::Link& link : links) {
    encode_link(link, *message.add_links());
  }
  for (const auto& [after, through] : gaps) {
    wire::Chain::Gap& gap = *message.add_gaps();
    gap.set_after(to_number(after));
    gap.set_through(to_number(through));
  }
  for (const Snapshot& snapshot : snapshots) {
    encode_snapshot(snapshot, *message.add_snapshots());
  }
  for (const auto& [timeline, first, last, key] : login_changes) {
    wire::Chain::LoginChanges& changes = *message.add_login_changes();
    changes.set_timeline(to_number(timeline));
    changes.set_first(to_number(first));
    changes.set_last(to_number(last));
    changes.set_key(key);
  }
  message.set_end_timeline(to_number(end_timeline));
}

Chain decode_chain(const wire::Chain& message) {
  Chain chain{.end = decode_head(message.end()),
              .floor = Sequence{message.floor()},
              .end_timeline = Timeline{message.end_timeline()}};
  std::ranges::transform(message.links(), std::back_inserter(chain.links), decode_link);
  for (const wire::Chain::Gap& gap : message.gaps()) {
    chain.gaps.push_back({Sequence{gap.after()}, Sequence{gap.through()}});
  }
  std::ranges::transform(message.snapshots(), std::back_inserter(chain.snapshots), decode_snapshot);
  for (const wire::Chain::LoginChanges& changes : message.login_changes()) {
    chain.login_changes.push_back({Timeline{changes.timeline()}, Sequence{changes.first()},
                                   Sequence{changes.last()}, changes.key()});
  }
  return chain;
}

}  // namespace

std::string encode_plan_entry(Repository& repository, const RestorePlan& plan,
                              const std::string& name) {
  const auto& [id, chain, base, name_time, placement_key, successor_chains, successor_state,
               name_successors, later_dropped_name, damaged_pack_key, last_intact_time] =
      plan.accounts.at(name);
  wire::PlanEntry message;
  message.set_id(to_number(id));
  encode_chain(chain, *message.mutable_chain());
  if (base) {
    encode_snapshot(*base, *message.mutable_base());
  }
  message.set_name_time(to_ticks(name_time));
  message.set_placement_key(placement_key);
  for (const Chain& successor_chain : successor_chains) {
    encode_chain(successor_chain, *message.add_successor_chains());
  }
  message.set_successor_state(static_cast<std::uint32_t>(successor_state));
  for (const auto& [holder_id, held_name, next_name, holder_chain] : name_successors) {
    wire::PlanEntry::NameSuccessor& successor = *message.add_name_successors();
    successor.set_id(to_number(holder_id));
    successor.set_name(held_name);
    successor.set_next_name(next_name);
    encode_chain(holder_chain, *successor.mutable_chain());
  }
  message.set_later_dropped_name(later_dropped_name);
  message.set_damaged_pack_key(damaged_pack_key);
  message.set_last_intact_time(to_ticks(last_intact_time));
  for (const AccountId holder : plan.name_holders.at(name)) {
    message.add_name_holders(to_number(holder));
  }
  return absl::Base64Escape(
      repository.encode_block(message.SerializeAsString(), make_entry_label(name)));
}

Result<void> decode_plan_entry(Repository& repository, const std::string& name,
                               std::string_view text, RestorePlan& plan) {
  const Error malformed =
      make_error(ErrorCode::kInvalidArgument, "the restore plan is malformed: account={}", name);
  std::string block;
  if (!absl::Base64Unescape({text.data(), text.size()}, &block)) {
    return malformed;
  }
  const std::string label = make_entry_label(name);
  TDB_ASSIGN(const std::string bytes, repository.decode_block(label, std::move(block), label));
  wire::PlanEntry message;
  if (!message.ParseFromString(bytes)) {
    return malformed;
  }
  ArchivedAccount account{.id = AccountId{message.id()},
                          .chain = decode_chain(message.chain()),
                          .name_time = from_ticks(message.name_time()),
                          .placement_key = message.placement_key(),
                          .successor_state = static_cast<SuccessorState>(message.successor_state()),
                          .later_dropped_name = message.later_dropped_name(),
                          .damaged_pack_key = message.damaged_pack_key(),
                          .last_intact_time = from_ticks(message.last_intact_time())};
  if (message.has_base()) {
    account.base = decode_snapshot(message.base());
  }
  std::ranges::transform(message.successor_chains(), std::back_inserter(account.successor_chains),
                         decode_chain);
  for (const wire::PlanEntry::NameSuccessor& successor : message.name_successors()) {
    account.name_successors.push_back({AccountId{successor.id()}, successor.name(),
                                       successor.next_name(), decode_chain(successor.chain())});
  }
  plan.accounts[name] = std::move(account);
  for (const std::uint64_t holder : message.name_holders()) {
    plan.name_holders[name].push_back(AccountId{holder});
  }
  return {};
}

}  // namespace tenantdb::archive
