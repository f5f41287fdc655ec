#include "protocol/wire/leader_finder.h"

namespace quorra::protocol {
namespace {

// Both count questions and not time, so that a pause of this process accuses nobody.
constexpr uint32_t kMostUnanswered = 4;
// By then a new link to the leader has had its chance too.
constexpr uint32_t kNamingsBeforeComplaint = 10;

}  // namespace

void LeaderFinder::ask(const std::function<std::vector<Address>()>& candidates, bool complain) {
  if (!channel_ || unanswered_ >= kMostUnanswered) {
    const std::vector<Address> known = candidates();
    if (known.empty()) return;
    asked_ = known[turn_++ % known.size()];
    unanswered_ = 0;
    channel_.emplace(network_.connect(asked_),
                     Channel::Handlers{[this](wire::Message& message, Buffer) { receive(message); },
                                       [this](const std::string&) { channel_.reset(); }});
  }
  ++unanswered_;
  const bool unreachable = complain && times_named_ >= kNamingsBeforeComplaint;
  channel_->send(wire::WhoLeads{unreachable ? named_ : Address()});
}

void LeaderFinder::receive(const wire::Message& message) {
  const auto* answer = std::get_if<wire::Redirect>(&message);
  if (!answer) return;
  if (std::exchange(named_, answer->leader) != answer->leader) times_named_ = 0;
  if (named_.empty()) return;  // it may be out of touch, so that is as good as no answer
  unanswered_ = 0;
  ++times_named_;
  on_named_(named_, named_ == asked_);
}

}  // namespace quorra::protocol
