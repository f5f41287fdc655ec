#include "protocol/wire/coordinator_calls.h"

namespace quorra::protocol {
namespace {

// These count questions and not time, so that a pause of this process accuses nobody.
constexpr uint32_t kMostUnanswered = 4;
// A call that nobody took has cost nothing, so it is made again sooner.
constexpr uint32_t kMostDoublingsUntaken = 3, kMostDoublings = 10;
constexpr uint32_t kRoundsBetweenListings = 4;  // of the candidates, which reads files
// By then a new link to the leader has had its chance too.
constexpr uint32_t kNamingsBeforeComplaint = 10;

}  // namespace

Channel& CoordinatorCalls::call(const Address& address) {
  Call& call = calls_[address];
  if (!call.is_live() || (!call.was_greeted() && call.channel->wait() == Link::Wait::kNone))
    dial(address, call);
  return *call.channel;
}

void CoordinatorCalls::dial(const Address& address, Call& call) {
  std::unique_ptr<Link> link = network_.connect(address);
  link->keep_place();
  const auto on_message = [this, address](wire::Message& message, Buffer) {
    receive(address, message);
  };
  const auto on_closed = [&call, address, handler = handlers_.on_closed](const std::string& why) {
    call.has_closed = true;
    handler(address, why);
  };
  call.channel.emplace(std::move(link), Channel::Handlers{on_message, on_closed});
  call.dialled_at = loop_.now();
  call.has_closed = false;
  call.unanswered = 0;
}

void CoordinatorCalls::keep_only(const Address& leader) {
  std::erase_if(calls_, [&](const auto& entry) { return entry.first != leader; });
  next_listing_ = rounds_;
}

void CoordinatorCalls::call_all(const std::function<std::vector<Address>()>& candidates,
                                const Address& in_use) {
  if (rounds_ >= next_listing_) {
    next_listing_ = rounds_ + kRoundsBetweenListings;
    std::erase_if(calls_, [&](const auto& entry) {
      return entry.first != in_use && !entry.second.is_live();
    });
    for (auto& [address, call] : calls_) {
      if (address == in_use || call.channel->wait() != Link::Wait::kNone) continue;
      const uint32_t most = call.was_greeted() ? kMostDoublings : kMostDoublingsUntaken;
      if (call.unanswered < kMostUnanswered << std::min(call.doublings, most)) continue;
      call.doublings += is_patient_ && call.doublings < most;
      call.times_named = 0;
      call.channel.reset();
    }
    for (const Address& address : candidates()) calls_.try_emplace(address);
  }
  for (auto& [address, call] : calls_) {
    // One that has just lost its post hangs up on everybody, and knows who has it.
    if (!call.is_live()) dial(address, call);
  }
}

void CoordinatorCalls::ask_all_but(const Address& skipped, bool complain, Duration untaken,
                                   const std::optional<wire::WhoLeads::Vote>& vote) {
  ++rounds_;
  for (auto& [address, call] : calls_) {
    if (!call.is_live() || address == skipped) continue;
    // Questions would only pile up. One is enough to be answered when its turn comes.
    if (call.channel->wait() != Link::Wait::kNone && call.unanswered > 0) continue;
    ++call.unanswered;
    const bool unreachable = complain && call.times_named >= kNamingsBeforeComplaint;
    call.channel->send(
        wire::WhoLeads{unreachable ? call.named : Address(), vote, whole_milliseconds(untaken)});
  }
}

void CoordinatorCalls::receive(const Address& from, wire::Message& message) {
  Call& call = calls_.at(from);
  const bool was_asked = std::exchange(call.unanswered, 0) > 0;
  call.doublings = 0;
  if (const auto* answer = std::get_if<wire::Redirect>(&message)) {
    if (std::exchange(call.named, answer->leader) != answer->leader) call.times_named = 0;
    call.times_named += was_asked && !call.named.empty();
  }
  const auto on_message = handlers_.on_message;
  on_message(from, message);
}

}  // namespace quorra::protocol
