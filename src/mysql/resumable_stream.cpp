#include "mysql/resumable_stream.h"

#include <mutex>
#include <utility>

#include "base/coding.h"
#include "base/resources/session_meter.h"

namespace tenantdb::mysql {
namespace {

Error make_gap_error() {
  return {ErrorCode::kAborted, "the peer lacks a session message that is no longer retained"};
}

Result<ResumableStream::MessageCount> take_received_count(std::string& message) {
  using MessageCount = ResumableStream::MessageCount;
  if (message.size() < sizeof(MessageCount)) {
    return make_error(ErrorCode::kCorruption, "session message is too short: bytes={}",
                      message.size());
  }
  const std::size_t payload_bytes = message.size() - sizeof(MessageCount);
  const auto count = load_fixed<MessageCount>(message.data() + payload_bytes);
  message.resize(payload_bytes);
  return count;
}

}  // namespace

Result<void> ResumableStream::send(std::string_view message, TimePoint deadline) {
  std::string bytes;
  bytes.reserve(message.size() + sizeof(MessageCount));
  append_fixed(bytes.append(message), get_received_count());
  while (true) {
    Result<void> result = prepare_transport(deadline);
    if (result) {
      result = run_on_request_loop([&] { return used_transport_->send(bytes, deadline); });
    }
    if (result) {
      break;
    }
    if (!check_replacement()) {
      return result;
    }
  }
  ++sent_count_;
  retained_bytes_ += bytes.size();
  retained_messages_.push_back(std::move(bytes));
  while (retained_bytes_ > kMaxRetainedBytes) {
    drop_messages(1);
  }
  return {};
}

Result<std::string> ResumableStream::receive(TimePoint deadline) {
  while (true) {
    const Result<void> prepared = prepare_transport(deadline);
    Result<std::string> message =
        prepared ? run_on_request_loop([&] { return used_transport_->receive(deadline); })
                 : prepared.error();
    if (check_replacement(message.ok())) {
      continue;  // The peer sends the message again.
    }
    if (message) {
      TDB_ASSIGN(const MessageCount peer_received_count, take_received_count(*message));
      acknowledge_messages(peer_received_count);  // That of a repeated message is outdated.
    }
    return message;
  }
}

void ResumableStream::set_idle_callback(std::function<void()> callback) {
  idle_callback_ = std::move(callback);
  get_transport()->set_idle_callback(idle_callback_);
}

void ResumableStream::close() {
  {
    const std::lock_guard guard(mutex_);
    is_closed_ = true;
  }
  get_transport()->close();
}

bool ResumableStream::is_closed() const {
  const Transport transport = get_transport();
  return transport->is_closed() && transport == get_transport();
}

ResumableStream::MessageCount ResumableStream::get_received_count() const {
  const std::lock_guard guard(mutex_);
  return received_count_;
}

ResumableStream::Transport ResumableStream::replace_transport(Transport transport) {
  get_transport()->set_idle_callback(nullptr);
  transport->set_idle_callback(idle_callback_);
  const std::lock_guard guard(mutex_);
  return std::exchange(transport_, std::move(transport));
}

bool ResumableStream::accept_transport(Transport transport, std::uint32_t number,
                                       MessageCount peer_received_count) {
  if (number <= transport_number_) {
    return false;
  }
  transport_number_ = number;
  // Once the callback has reported the end of a transport, the session's statement is cancelled.
  const Transport previous = get_transport();
  previous->set_idle_callback(nullptr);
  const bool has_ended = previous->is_closed();
  std::unique_lock lock(mutex_);
  if (has_ended || is_closed_) {
    lock.unlock();
    previous->set_idle_callback(idle_callback_);
    return false;
  }
  transport_ = std::move(transport);
  accepted_count_ = peer_received_count;
  std::string answer;
  append_fixed(answer, received_count_);
  // A new stream has room for it. It must precede the other task's messages.
  std::ignore = transport_->send(answer, TimePoint::min());
  transport_->set_idle_callback(idle_callback_);
  lock.unlock();
  previous->close();
  return true;
}

ResumableStream::Transport ResumableStream::get_transport() const {
  const std::lock_guard guard(mutex_);
  return transport_;
}

Result<void> ResumableStream::prepare_transport(TimePoint deadline) {
  std::optional<MessageCount> peer_received_count;
  if (std::unique_lock lock(mutex_); transport_ != used_transport_) [[unlikely]] {
    const Transport previous = std::exchange(used_transport_, transport_);
    peer_received_count = accepted_count_;
    awaits_acceptance_ = !peer_received_count;
    lock.unlock();
  }
  if (awaits_acceptance_) [[unlikely]] {
    TDB_ASSIGN(std::string answer, used_transport_->receive(deadline));
    TDB_ASSIGN(peer_received_count, take_received_count(answer));
    awaits_acceptance_ = false;
  }
  if (peer_received_count) [[unlikely]] {
    if (!acknowledge_messages(*peer_received_count)) {
      return make_gap_error();
    }
    resend_count_ = retained_messages_.size();
  }
  for (; resend_count_ > 0; --resend_count_) {
    TDB_TRY(used_transport_->send(retained_messages_[retained_messages_.size() - resend_count_],
                                  deadline));
  }
  return {};
}

bool ResumableStream::check_replacement(bool has_received) {
  const std::lock_guard guard(mutex_);
  const bool is_replaced = transport_ != used_transport_;
  received_count_ += has_received && !is_replaced;
  return is_replaced;
}

bool ResumableStream::acknowledge_messages(MessageCount peer_received_count) {
  const MessageCount missing_count = sent_count_ - peer_received_count;
  if (missing_count > retained_messages_.size()) {
    return false;
  }
  drop_messages(retained_messages_.size() - missing_count);
  return true;
}

void ResumableStream::drop_messages(std::size_t count) {
  for (std::size_t index = 0; index < count; ++index) {
    retained_bytes_ -= retained_messages_[index].size();
  }
  retained_messages_.erase(retained_messages_.begin(),
                           retained_messages_.begin() + static_cast<std::ptrdiff_t>(count));
}

}  // namespace tenantdb::mysql
