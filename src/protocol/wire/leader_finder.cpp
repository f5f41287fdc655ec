#include "protocol/wire/leader_finder.h"

namespace quorra::protocol {
namespace {

// These count questions and not time, so that a pause of this process accuses nobody.
constexpr uint32_t kMostUnanswered = 4, kMostDoublings = 3;
constexpr uint32_t kRoundsBetweenListings = 4;  // of the candidates, which reads files
// By then a new link to the leader has had its chance too.
constexpr uint32_t kNamingsBeforeComplaint = 10;

}  // namespace

void LeaderFinder::dial(const std::function<std::vector<Address>()>& candidates,
                        Duration patience) {
  if (rounds_ >= next_listing_) {
    next_listing_ = rounds_ + kRoundsBetweenListings;
    std::erase_if(asked_, [this](const auto& entry) {
      const auto& [address, asked] = entry;
      if (!asked.channel) return true;
      if (asked.channel->wait() != Link::Wait::kNone) return false;
      uint32_t& doublings = doublings_[address];
      if (asked.unanswered < kMostUnanswered << doublings) return false;
      doublings += is_patient_ && doublings < kMostDoublings;
      return true;
    });
    for (const Address& address : candidates()) asked_.try_emplace(address);
  }
  for (auto& [address, asked] : asked_) {
    // One that has just been elected hangs up on everybody, and is the very one to call again.
    if (asked.channel) continue;
    std::unique_ptr<Link> link = network_.connect(address);
    link->set_patience(patience);
    asked.channel.emplace(
        std::move(link),
        Channel::Handlers{
            [this, from = address](wire::Message& message, Buffer) { receive(from, message); },
            [&channel = asked.channel](const std::string&) { channel.reset(); }});
  }
}

void LeaderFinder::ask(bool complain, Duration untaken,
                       const std::optional<wire::WhoLeads::Vote>& vote) {
  ++rounds_;
  for (auto& [address, asked] : asked_) {
    if (!asked.channel) continue;
    // Questions would only pile up. One is enough to be answered when its turn comes.
    if (asked.channel->wait() != Link::Wait::kNone && asked.channel->queued_bytes() > 0) continue;
    ++asked.unanswered;
    const bool unreachable = complain && asked.times_named >= kNamingsBeforeComplaint;
    asked.channel->send(
        wire::WhoLeads{unreachable ? asked.named : Address(), vote, whole_milliseconds(untaken)});
  }
}

void LeaderFinder::receive(const Address& from, const wire::Message& message) {
  const auto* answer = std::get_if<wire::Redirect>(&message);
  if (!answer) return;
  Asked& asked = asked_.at(from);
  asked.unanswered = 0;
  doublings_.erase(from);
  if (std::exchange(asked.named, answer->leader) != answer->leader) asked.times_named = 0;
  if (asked.named.empty()) return;
  ++asked.times_named;
  // A leader that is short of descriptors must not spend them on these links, or it could never
  // accept the ones on which it is heard.
  const bool first_hand = asked.named == from;
  if (first_hand) asked.channel.reset();
  on_named_(asked.named, first_hand);
}

}  // namespace quorra::protocol
