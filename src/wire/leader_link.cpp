#include "wire/leader_link.h"

#include <algorithm>

namespace quorra {
namespace {

constexpr Duration kSilence = 2500ms;  // the leader speaks at least once a second
constexpr Duration kFirstPause = 10ms;
constexpr Duration kLongestPause = 200ms;
// Standbys go on naming a dead leader until its lease ends. Calling it again would cost another
// silence, during which its successor might be elected.
constexpr Duration kShunning = 4s;

}  // namespace

LeaderLink::LeaderLink(Loop& loop, Network& network, Contacts& contacts, Handlers handlers)
    : loop_(loop),
      network_(network),
      contacts_(contacts),
      handlers_(std::move(handlers)),
      watchdog_(loop, 500ms, [this] { watch(); }) {
  loop_.after({}, lifetime_.guard([this] { dial(); }));
}

void LeaderLink::send(const wire::Message& message) {
  if (channel_) channel_->send(message);
}

void LeaderLink::watch() {
  if (!channel_ || loop_.now() - channel_->last_heard() <= kSilence) return;
  if (!trouble_.empty()) {  // one silence from a leader that had spoken may be mere congestion
    shunned_ = address_;
    shunned_until_ = loop_.now() + kShunning;
  }
  hang_up("no answer");
}

void LeaderLink::dial() {
  if (loop_.now() >= shunned_until_) shunned_.clear();
  address_ = std::exchange(suggested_, {});
  if (address_.empty() || address_ == shunned_) {
    std::vector<Address> known = contacts_.coordinators();
    if (std::ranges::count(known, shunned_) < std::ssize(known)) std::erase(known, shunned_);
    if (known.empty()) return hang_up("none is listed in the study's directory");
    address_ = known[turn_++ % known.size()];
  }
  channel_.emplace(network_.connect(address_),
                   Channel::Handlers{[this](wire::Message& message, Buffer) { receive(message); },
                                     [this](const std::string& reason) { hang_up(reason); }});
  Task(handlers_.on_connected)();
}

void LeaderLink::receive(wire::Message& message) {
  if (const auto* redirect = std::get_if<wire::Redirect>(&message)) {
    suggested_ = named_leader_ = redirect->leader;
    return hang_up("it does not lead");
  }
  failures_ = 0;
  turn_ = 0;
  trouble_.clear();
  unreachable_.clear();
  if (const auto* list = std::get_if<wire::Coordinators>(&message)) {
    if (std::exchange(learnt_, list->addresses) != list->addresses) contacts_.learn(learnt_);
    return;
  }
  const auto on_message = handlers_.on_message;  // a copy, because it may destroy this object
  on_message(message);
}

void LeaderLink::hang_up(const std::string& reason) {
  if (address_ == named_leader_ && !trouble_.empty()) unreachable_ = address_;
  trouble_ = "coordinator " + address_ + ": " + reason;
  channel_.reset();
  const Duration pause = std::min(kLongestPause, kFirstPause * (1 << std::min(failures_++, 10u)));
  const bool follow_at_once = !suggested_.empty() && failures_ == 1;
  loop_.after(follow_at_once ? Duration{} : pause, lifetime_.guard([this] { dial(); }));
}

}  // namespace quorra
